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
)

// Clients find a node through these files in its folder.
const (
	tokenFile = "token"
	urlFile   = "url"
)

func readSetting(dir, name string) (string, error) {
	text, err := os.ReadFile(filepath.Join(dir, name))
	return strings.Trim(string(text), " \t\r\n\x00"), err // a power cut can leave a file of zeros
}

func writeSetting(dir, name, text string) error {
	return replaceFile(filepath.Join(dir, name), strings.NewReader(text))
}

// loadToken returns the folder's token. It makes a new one if there is none, or if a power cut has left the file
// empty or full of zeros, which anyone could guess.
func loadToken(dir string, log *slog.Logger) (string, error) {
	token, err := readSetting(dir, tokenFile)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return "", err
	case token == "" || strings.ContainsFunc(token, unicode.IsControl):
		log.Warn("the token's file was damaged, so the API has a new token")
	default:
		return token, nil
	}
	token = rand.Text()
	return token, writeSetting(dir, tokenFile, token)
}

// replaceFile writes a file that only its owner can read. The last one stays until the new one is whole on disk,
// so a client that polls it never reads half.
func replaceFile(path string, content io.Reader) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = io.Copy(file, content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
