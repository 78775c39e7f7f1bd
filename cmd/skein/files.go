package main

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"unicode"

	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/store/disk"
)

// Clients find a node through these files in its folder.
const (
	tokenFile = folder.TokenFile
	urlFile   = "url"
)

// readText reads a file that a person may have saved: as UTF-8, or as its byte order mark says.
func readText(path string) (string, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	text, _, err := transform.String(encoding.BOMOverride(transform.Nop), string(data))
	return text, err
}

func readSetting(dir, name string) (string, error) {
	text, err := readText(filepath.Join(dir, name))
	return strings.TrimFunc(text, func(r rune) bool { return unicode.IsSpace(r) || r == 0 }), err // a power cut can leave zeros
}

func writeSetting(dir, name, text string) error {
	return replaceFile(filepath.Join(dir, name), strings.NewReader(text))
}

// loadToken returns the folder's token. It makes a new one if there is none, or if a power cut has left the file
// empty or full of zeros, which anyone could guess.
func loadToken(dir string) (string, error) {
	token, err := readSetting(dir, tokenFile)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return "", err
	case token == "" || strings.ContainsFunc(token, unicode.IsControl):
		slog.Warn("the token's file was damaged, so the API has a new token")
	default:
		return token, nil
	}
	token = rand.Text()
	return token, writeSetting(dir, tokenFile, token)
}

// replaceFile writes a file that only its owner can read. The last one stays until the new one is whole on disk,
// so a client that polls it never reads half. If path is a symbolic link, the link stays.
func replaceFile(path string, content io.Reader) error {
	dir, name, err := locate(path)
	if err != nil {
		return err
	}
	file, err := disk.CreatePrivate(filepath.Join(dir, name+"."+rand.Text()[:10]))
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = io.Copy(file, content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), filepath.Join(dir, name)); err != nil {
		return err
	}
	return disk.Peek(dir).SyncDir(".")
}

// locate follows symbolic links to the folder and the name of a file, which need not exist yet.
func locate(path string) (dir, name string, err error) {
	const maxLinks = 40 // as in Linux
	for range maxLinks {
		dir, name = filepath.Split(path)
		dir, err = filepath.EvalSymlinks(dir + ".")
		if err != nil {
			return "", "", err
		}
		path, err = os.Readlink(path)
		if err != nil {
			return dir, name, nil //nolint:nilerr // it is no link
		}
		if !filepath.IsAbs(path) {
			path = dir + string(filepath.Separator) + path
		}
	}
	return "", "", errors.New("too many symbolic links")
}
