package main

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"regexp"
	"strings"
)

// pemBlock finds a private key's kind and body. Unlike package pem, it takes one that is indented or on one line.
var pemBlock = regexp.MustCompile(`(?s)-----BEGIN ([A-Z ]*)PRIVATE KEY-----(.*?)-----END`)

// pemSpace matches white space, also where a secret store has written it as an escape.
var pemSpace = regexp.MustCompile(`[\s\pZ]|\\[rn]`)

// readKey reads an Ed25519 private key in PKCS #8 and PEM.
func readKey(path string) (ed25519.PrivateKey, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	key, err := parseKey(text)
	if err != nil {
		return nil, fmt.Errorf(`%s is not an unencrypted Ed25519 private key in PEM, as "openssl genpkey -algorithm ed25519" writes: %w`, path, err)
	}
	return key, nil
}

func parseKey(text string) (ed25519.PrivateKey, error) {
	blocks := pemBlock.FindAllStringSubmatch(text, -1)
	if len(blocks) != 1 {
		return nil, fmt.Errorf("it holds %d private keys", len(blocks))
	}
	kind, body := strings.TrimSpace(blocks[0][1]), blocks[0][2]
	if kind != "" {
		return nil, fmt.Errorf("its key is marked %s", kind)
	}
	der, err := base64.StdEncoding.DecodeString(pemSpace.ReplaceAllString(body, ""))
	if err != nil {
		return nil, err
	}
	parsed, err := x509.ParsePKCS8PrivateKey(der)
	if err != nil {
		return nil, err
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("its key is of type %T", parsed)
	}
	return key, nil
}
