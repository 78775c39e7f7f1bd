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
func writeStaged(file io.WriterAt, content io.Reader) (int64, error) {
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

// readStaged reads what writeStaged has written, which is length bytes.
func readStaged(file io.ReaderAt, length int64) (*staged, error) {
	header := make([]byte, stagedHeader)
	if _, err := file.ReadAt(header, 0); err != nil {
		return nil, err
	}
	return &staged{header[:secretSize], [keySize]byte(header[secretSize:]), io.NewSectionReader(file, stagedHeader, length-stagedHeader)}, nil
}

// withStaged calls use while the staged file at path is open.
func withStaged(path string, use func(*staged) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	staged, err := readStaged(file, info.Size())
	if err != nil {
		return err
	}
	return use(staged)
}

// stagedHolds reports whether path is a whole staged file of the content with a given SHA-256.
func stagedHolds(ctx context.Context, path string, contentHash []byte) bool {
	hash := sha256.New()
	err := withStaged(path, func(staged *staged) error {
		content, err := age.Decrypt(watchedReader{staged.encrypted, ctx.Err}, age.NewInjectedFileKeyIdentity(staged.key[:]))
		if err == nil {
			_, err = io.Copy(hash, content)
		}
		return err
	})
	return err == nil && bytes.Equal(hash.Sum(nil), contentHash)
}
