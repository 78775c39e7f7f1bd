package files

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"io"
	"os"

	"filippo.io/age"
)

// staged is an encrypted file that waits on the local disk for its upload. Encryption is randomized, so an upload
// can resume only from the same encrypted bytes. On disk it is the uploader's secret, the key, and then the age file.
type staged struct {
	file      *os.File
	secret    []byte
	key       [keySize]byte
	encrypted *io.SectionReader
}

const (
	secretSize   = 32
	stagedHeader = secretSize + keySize
)

// keyRecipient takes the random file key that age draws. The key travels in the reference, so the stored header holds no copy of it.
type keyRecipient struct{ key []byte }

func (r *keyRecipient) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	r.key = bytes.Clone(fileKey)
	return []*age.Stanza{{Type: "skein"}}, nil
}

// writeStaged encrypts content into file, and returns the content's size. It does not sync, since stagedHolds checks
// whatever a crash has left.
func writeStaged(file *os.File, content io.Reader) (int64, error) {
	var recipient keyRecipient
	writer, err := age.Encrypt(io.NewOffsetWriter(file, stagedHeader), &recipient)
	if err != nil {
		return 0, err
	}
	size, err := io.Copy(writer, content)
	if err != nil {
		return 0, err
	}
	if err := writer.Close(); err != nil {
		return 0, err
	}
	secret := make([]byte, secretSize)
	rand.Read(secret)
	_, err = file.WriteAt(append(secret, recipient.key...), 0)
	return size, err
}

func openStaged(path string) (*staged, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	header := make([]byte, stagedHeader)
	info, err := file.Stat()
	if err == nil {
		_, err = io.ReadFull(file, header)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return &staged{file, header[:secretSize], [keySize]byte(header[secretSize:]), io.NewSectionReader(file, stagedHeader, info.Size()-stagedHeader)}, nil
}

// stagedHolds reports whether path is a whole staged file of the content with a given SHA-256.
func stagedHolds(ctx context.Context, path string, contentHash []byte) bool {
	staged, err := openStaged(path)
	if err != nil {
		return false
	}
	defer staged.file.Close()
	content, err := age.Decrypt(watchedReader{staged.encrypted, ctx.Err}, age.NewInjectedFileKeyIdentity(staged.key[:]))
	if err != nil {
		return false
	}
	hash := sha256.New()
	_, err = io.Copy(hash, content)
	return err == nil && bytes.Equal(hash.Sum(nil), contentHash)
}
