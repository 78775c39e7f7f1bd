package main

import (
	"testing"

	. "kestrel.example/skein/internal/nodetest"
)

func TestNewDeviceGivesACopyKeysOfItsOwn(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	start(t, "new-device", "--dir", ann.Dir).exits(t, 1, "another node")
	start(t, "new-device", "--dir", t.TempDir()).exits(t, 1, "new device")
	ann.Stop()
	laptop := ann.Twin()
	start(t, "new-device", "--dir", laptop.Dir).exits(t, 0, "")
	ann.Restart()
	laptop.Restart()
	if Must(ann.Submit(Context(t), "1", []byte("ok"))).Post == Must(laptop.Submit(Context(t), "1", []byte("ok"))).Post {
		t.Fatal("the two devices made the same post")
	}
}

// An earlier release's new-device left such a pair.
func TestBackupRefusesAnotherDeviceWithTheSameToken(t *testing.T) {
	t.Parallel()
	original, second := startNode(t, t.TempDir()), startNode(t, t.TempDir())
	original.kill()
	for _, name := range []string{tokenFile, urlFile} {
		Check(writeSetting(original.dir, name, Must(readSetting(second.dir, name))))
	}
	start(t, "backup", "--dir", original.dir, t.TempDir()+"/skein.tar").exits(t, 1, "another device")
}
