// Package pushbody encrypts the text of a push for its device, as Web Push does.
package pushbody

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
)

// A body is one record of RFC 8188, under the keys of RFC 8291:
//
//	salt[16] | record size[4] | 65 [1] | sender's public key[65] | AES-128-GCM of the text and 0x02

const (
	// AuthSize is the length of a subscription's authentication secret.
	AuthSize = 16

	saltSize, pointSize = 16, 65
	headerSize          = saltSize + 4 + 1 + pointSize
	recordSize          = 4096
	lastRecord          = 2
)

// ErrUndecryptable means that a body is damaged, or was encrypted for other keys.
var ErrUndecryptable = errors.New("it does not decrypt with this key")

// keysFor returns the cipher and the nonce of the body that begins with header.
func keysFor(own *ecdh.PrivateKey, other, receiver *ecdh.PublicKey, auth, header []byte) (_ cipher.AEAD, nonce []byte, _ error) {
	shared, err := own.ECDH(other)
	derive := func(secret, salt []byte, info string, size int) []byte {
		key, failure := hkdf.Key(sha256.New, secret, salt, info, size)
		err = errors.Join(err, failure)
		return key
	}
	material := derive(shared, auth, "WebPush: info\x00"+string(receiver.Bytes())+string(header[headerSize-pointSize:]), 32)
	key := derive(material, header[:saltSize], "Content-Encoding: aes128gcm\x00", 16)
	nonce = derive(material, header[:saltSize], "Content-Encoding: nonce\x00", 12)
	block, failure := aes.NewCipher(key)
	if err = errors.Join(err, failure); err != nil {
		return nil, nil, err
	}
	aead, err := cipher.NewGCM(block)
	return aead, nonce, err
}

// Encrypt returns the body to post for a subscription with these keys.
func Encrypt(publicKey, auth, text []byte) ([]byte, error) {
	receiver, err := ecdh.P256().NewPublicKey(publicKey)
	if err != nil {
		return nil, err
	}
	own, err := ecdh.P256().GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	salt := make([]byte, saltSize)
	rand.Read(salt)
	header := append(append(binary.BigEndian.AppendUint32(salt, recordSize), pointSize), own.PublicKey().Bytes()...)
	aead, nonce, err := keysFor(own, receiver, receiver, auth, header)
	if err != nil {
		return nil, err
	}
	return aead.Seal(header, nonce, slices.Concat(text, []byte{lastRecord}), nil), nil
}

// Decrypt returns the text in a body that was posted for a subscription with these keys.
func Decrypt(own *ecdh.PrivateKey, auth, body []byte) ([]byte, error) {
	if len(body) < headerSize {
		return nil, ErrUndecryptable
	}
	sender, err := ecdh.P256().NewPublicKey(body[headerSize-pointSize : headerSize])
	if err != nil {
		return nil, ErrUndecryptable
	}
	aead, nonce, err := keysFor(own, sender, own.PublicKey(), auth, body[:headerSize])
	if err != nil {
		return nil, err
	}
	padded, err := aead.Open(nil, nonce, body[headerSize:], nil)
	text, whole := bytes.CutSuffix(bytes.TrimRight(padded, "\x00"), []byte{lastRecord})
	if err != nil || !whole {
		return nil, ErrUndecryptable
	}
	return text, nil
}
