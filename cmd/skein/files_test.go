package main

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	encoding "golang.org/x/text/encoding/unicode"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func utf16(order encoding.Endianness, text string) string {
	return Must(encoding.UTF16(order, encoding.UseBOM).NewEncoder().String(text))
}

// savedForms returns text as editors, shells and secret stores save it.
func savedForms(text string) map[string]string {
	ended := func(end string) string { return strings.ReplaceAll(text, "\n", end) }
	return map[string]string{
		"plain": text, "CRLF": ended("\r\n"), "CR": ended("\r"), "one line": ended(" "), "indented": "\n  " + ended(" \n  "),
		"BOM": "\ufeff" + ended("\r\n"), "UTF-16LE": utf16(encoding.LittleEndian, ended("\r\n")), "UTF-16BE": utf16(encoding.BigEndian, text),
	}
}

func save(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "saved")
	Check(os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestFilesAreTakenHoweverTheyWereSaved(t *testing.T) {
	t.Parallel()
	block := func(kind string, der []byte) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
	}
	public, private, _ := ed25519.GenerateKey(nil)
	der := Must(x509.MarshalPKCS8PrivateKey(private))
	publicText, keyText := block("PUBLIC KEY", Must(x509.MarshalPKIXPublicKey(public))), block("PRIVATE KEY", der)
	keys := savedForms(keyText)
	keys["after its public key"], keys["escaped"] = publicText+keyText, strings.ReplaceAll(keyText, "\n", `\n`)
	for form, text := range keys {
		if key, err := readKey(save(t, text)); !private.Equal(key) {
			t.Errorf("key, %s: %v", form, err)
		}
	}
	for mention, text := range map[string]string{
		"0 private keys": publicText, "2 private keys": keyText + keyText,
		"marked ENCRYPTED": block("ENCRYPTED PRIVATE KEY", der), "marked OPENSSH": block("OPENSSH PRIVATE KEY", der),
	} {
		if _, err := readKey(save(t, text)); err == nil || !strings.Contains(err.Error(), mention) {
			t.Errorf("want %q, got %v", mention, err)
		}
	}
	for form, text := range savedForms("secret\n") {
		if token, err := readSetting(filepath.Split(save(t, text))); token != "secret" {
			t.Errorf("token, %s: %q, %v", form, token, err)
		}
	}
	ann := Found(t)
	for form, text := range savedForms("Join us:\n" + ann.Invite().String() + "\n") {
		if inv, err := (&chatCommand{InviteFile: save(t, text)}).invite(); err != nil || inv.Channel() != ann.ID() {
			t.Errorf("invite, %s: %v", form, err)
		}
	}
}

func TestStatusNamesAnEmptyToken(t *testing.T) {
	t.Parallel()
	node := startNode(t, t.TempDir())
	Check(writeSetting(node.dir, tokenFile, "\n"))
	start(t, "status", "--dir", node.dir).exits(t, 1, "is empty")
}

func TestChatSendsNoLineOfUTF16(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	p := start(t, "chat", "--listen", Loopback, ann.Invite().String())
	Must(io.WriteString(p.in, utf16(encoding.LittleEndian, "one\r\ntwo\r\n")))
	Check(p.in.Close())
	if p.exits(t, 1, "UTF-16"); ann.End().Index > 0 {
		t.Errorf("it sent %q", Texts(ann.Hear(1)))
	}
}

func TestBackupGoesWhereItsNameLeads(t *testing.T) {
	t.Parallel()
	node, dir := startNode(t, t.TempDir()), t.TempDir()
	inv := skein.NewInvite("test")
	messages := "/v1/channels/" + node.post("/v1/join", "", `{"invite": "`+inv.String()+`"}`) + "/messages"
	in := func(name string) string { return filepath.Join(dir, name) }
	// The link is relative, lies in a folder that is reached by another link, and at first leads to no file.
	Check(errors.Join(os.MkdirAll(in("disk/links"), 0o700), os.Symlink("disk/links", in("links")), os.Symlink("../skein.tar", in("links/latest")),
		syscall.Mkfifo(in("pipe"), 0o600), os.Symlink("loop", in("loop"))))
	for _, step := range []struct {
		text, name, read string
		kind             fs.FileMode
	}{
		{"monday", "links/latest", "disk/skein.tar", fs.ModeSymlink},
		{"tuesday", "links/latest", "disk/skein.tar", fs.ModeSymlink},
		{"wednesday", "pipe", "pipe", fs.ModeNamedPipe},
	} {
		node.post(messages, "", step.text)
		p := start(t, "backup", "--dir", node.dir, in(step.name))
		if step.kind == fs.ModeSymlink {
			p.exits(t, 0, "")
		}
		if !Holds(inv, Must(os.ReadFile(in(step.read))), step.text) {
			t.Errorf("%s lacks %s", step.read, step.text)
		}
		if p.exits(t, 0, ""); Must(os.Lstat(in(step.name))).Mode().Type() != step.kind {
			t.Errorf("%s was replaced", step.name)
		}
	}
	start(t, "backup", "--dir", node.dir, in("loop")).exits(t, 1, "symbolic links")
	start(t, "backup", "--dir", node.dir, in("disk")).exits(t, 1, "is a directory")
}
