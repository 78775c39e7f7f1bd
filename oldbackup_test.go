package skein_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/nodetest"
)

// A backup of format 2 is its folder without the lock and the spare settings.
func TestBackupOfFormat2Recovers(t *testing.T) {
	t.Parallel()
	old, dir := unpackOld(t, "testdata/format2.zip"), t.TempDir()
	nodetest.Check(os.CopyFS(dir, nodetest.Must(fs.Sub(old.archive, "node"))))
	for _, name := range append(nodetest.Must(filepath.Glob(dir+"/channels/*.spare")), dir+"/lock") {
		nodetest.Check(os.Remove(name))
	}
	for start := range 2 {
		node := nodetest.Open(t, dir, skein.Options{Conn: fence(&old.ours)})
		for _, was := range old.Channels {
			if cause := was.in(node).Status().Recovering; cause != "the folder was restored from a backup" {
				t.Fatalf("at start %d, channel %q recovers from %q", start, was.Name, cause)
			}
		}
		nodetest.Check(node.Close())
	}
}
