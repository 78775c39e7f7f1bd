package main

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func (d daemon) read(path string) string {
	response := Must(d.do(http.MethodGet, path, "", ""))
	defer response.Body.Close()
	return string(Must(io.ReadAll(response.Body)))
}

func TestFolderOfOtherThingsIsRefusedAndLeftAlone(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"node", "chat"} {
		dir, names := t.TempDir(), []string{"notes.txt", tokenFile, urlFile}
		for _, name := range names {
			Check(os.WriteFile(filepath.Join(dir, name), []byte("mine"), 0o644))
		}
		start(t, command, "--dir", dir, "--listen", Loopback).exits(t, 1, skein.ErrForeignFolder.Error())
		for _, entry := range Must(os.ReadDir(dir)) {
			if text, _ := readSetting(dir, entry.Name()); text != "mine" {
				t.Errorf("skein %s wrote %s", command, entry.Name())
			}
		}
	}
}

func TestKeyFileGivesTheIdentity(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startWithNewKey := func() (*process, ed25519.PublicKey) {
		public, private, _ := ed25519.GenerateKey(nil)
		file := filepath.Join(t.TempDir(), "key.pem")
		Check(os.WriteFile(file, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: Must(x509.MarshalPKCS8PrivateKey(private))}), 0o600))
		return start(t, "node", "--dir", dir, "--listen", Loopback, "--key-file", file), public
	}
	p, public := startWithNewKey()
	p.err.Await(t, "key="+hex.EncodeToString(public))
	p.kill()
	p, _ = startWithNewKey()
	p.exits(t, 1, skein.ErrWrongKey.Error())
}

func TestBackupOfARunningNodeRestores(t *testing.T) {
	t.Parallel()
	node, file, restored := startNode(t, t.TempDir()), filepath.Join(t.TempDir(), "skein.tar"), t.TempDir()
	messages := "/v1/channels/" + node.post("/v1/channels", "", `{"name": "test"}`) + "/messages"
	id := node.post(messages, "key", "unconfirmed")
	start(t, "backup", "--dir", node.dir, file).exits(t, 0, "")
	if mode := Must(os.Stat(file)).Mode(); mode.Perm() != 0o600 {
		t.Errorf("the backup's mode is %v", mode)
	}
	node.kill()
	start(t, "backup", "--dir", node.dir, file).exits(t, 1, "does not answer") // and leaves the last one

	Check(exec.Command("tar", "-xf", file, "-C", restored).Run())
	node = startNode(t, restored)
	Eventually(t, "the message", func() bool { return strings.Contains(node.read(messages), id) })
	if again := node.post(messages, "key", "unconfirmed"); again != id {
		t.Errorf("the key gave %q, and now gives %q", id, again)
	}
}

func TestLostFolderFailsSendsAndShowsInTheMetrics(t *testing.T) {
	t.Parallel()
	node := startNode(t, t.TempDir())
	messages := "/v1/channels/" + node.post("/v1/channels", "", `{"name": "test"}`) + "/messages"
	node.post(messages, "", "before")
	if text := node.read("/metrics"); !strings.Contains(text, "\nskein_disk_failing 0\n") {
		t.Fatal(text)
	}
	gone := node.dir
	node.dir = t.TempDir() // keeps the token for the test
	Check(os.Rename(filepath.Join(gone, tokenFile), filepath.Join(node.dir, tokenFile)))
	Check(os.RemoveAll(gone))
	Eventually(t, "a send to fail", func() bool { return node.post(messages, "", "after") == "" })
	Eventually(t, "the metric", func() bool { return strings.Contains(node.read("/metrics"), "\nskein_disk_failing 1\n") })
}

func TestUnitsRunTheCommandAndCanBeEnabled(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"skein.service", "skein-introducer.service"} {
		unit := string(Must(os.ReadFile(filepath.Join("../../deploy", name))))
		if !strings.Contains(unit, "\n[Install]\nWantedBy=") {
			t.Errorf("%s cannot be enabled", name)
		}
		command := regexp.MustCompile(`ExecStart=\S+ (.*)`).FindStringSubmatch(unit)[1]
		command = regexp.MustCompile(`\S*:\d+`).ReplaceAllString(command, Loopback)
		p := start(t, strings.Fields(strings.Replace(command, "/var/lib/skein", t.TempDir(), 1))...)
		p.out.Await(t, `\n`)
		health := Must(http.Get(p.err.Await(t, `http://[\d.:]+`) + "/healthz"))
		if Check(health.Body.Close()); health.StatusCode != http.StatusOK {
			t.Errorf("%s: /healthz gives %s", name, health.Status)
		}
		Check(p.Process.Signal(syscall.SIGTERM))
		p.exits(t, 0, "")
	}
}

func TestNodeTakesAnAddressToAdvertiseAndIntroducers(t *testing.T) {
	t.Parallel()
	introducer := start(t, "introducer", "--listen", Loopback)
	address, dir := strings.TrimSpace(introducer.out.Await(t, `.+\n`)), t.TempDir()
	start(t, "node", "--dir", dir, "--listen", Loopback, "--advertise", "127.0.0.1:9", "--introducer", address).out.Await(t, "http://")
	start(t, "status", "--dir", dir).out.Await(t, `seen as +127.0.0.1:9 \(reachable by strangers: true\)\nintroducer +`+address)
	start(t, "node", "--dir", t.TempDir(), "--listen", Loopback, "--introducer", "nowhere").exits(t, 1, "not a host and a port")
}

func TestSleepingNodeStaysAsleepWhenItIsContinued(t *testing.T) {
	t.Parallel()
	node := startNode(t, t.TempDir())
	node.post("/v1/node/sleep", "", "")
	Check(node.Process.Signal(syscall.SIGSTOP))
	Check(node.Process.Signal(syscall.SIGCONT))
	start(t, "status", "--dir", node.dir).out.Await(t, `asleep: true`)
}

func TestNodeStartsAsleepAndMetered(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	start(t, "node", "--dir", dir, "--listen", Loopback, "--asleep", "--metered").out.Await(t, `http://.*\n`)
	start(t, "status", "--dir", dir).out.Await(t, "metered: true, asleep: true")
}
