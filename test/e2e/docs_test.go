// The programs in the manual build and run.

package e2e_test

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

// block returns the first block of code in a language on a page of the docs.
func block(page, language string) string {
	return regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindStringSubmatch(string(Must(os.ReadFile("../../docs/" + page))))[1]
}

func TestDocsProgramBuildsFromAGitURLAndAnswers(t *testing.T) {
	t.Parallel()
	repository, app := t.TempDir(), t.TempDir()
	shell := func(dir, script string) {
		command := exec.CommandContext(t.Context(), "sh", "-ec", script)
		command.Dir = dir
		// Git takes a submodule from a file URL only when told to.
		command.Env = append(os.Environ(), "SKEIN_URL=file://"+repository, "GIT_ALLOW_PROTOCOL=file", "REPOSITORY="+repository)
		if out, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s\n%s", err, script, out)
		}
	}
	shell("../..", `cp -R go.mod go.sum *.go files internal lab tunnel webpush "$REPOSITORY" && cd "$REPOSITORY"
		git init -q && git add . && git -c user.name=test -c user.email=test@example.org -c commit.gpgsign=false commit -qm all`)
	Check(os.WriteFile(filepath.Join(app, "main.go"), []byte(block("api.md", "go")), 0o600))
	shell(app, "git init -q && go mod init example.org/bot\n"+block("embedding.md", "sh")+"go build -trimpath")

	ann := Found(t)
	bot := exec.CommandContext(t.Context(), filepath.Join(app, "bot"), t.TempDir(), ann.Invite().String())
	out := bufio.NewReader(Must(bot.StdoutPipe()))
	Check(bot.Start())
	defer func() { _, _ = bot.Process.Kill(), bot.Wait() }()
	if invite := Must(skein.ParseInvite(Must(out.ReadString('\n')))); invite.Channel() != ann.ID() {
		t.Fatal("the bot printed an invite to another channel")
	}
	ann.Say("ping")
	wantTexts(t, ann.Hear(2), "ping", "pong")
}
