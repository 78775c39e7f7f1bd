package main

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"

	"kestrel.example/skein/files"
	"kestrel.example/skein/files/presign"
	"kestrel.example/skein/internal/app/httpapi"
)

// attachmentFlags are those of a node that sends and fetches attachments.
type attachmentFlags struct {
	FilesSigner    string   `and:"files" placeholder:"URL" help:"The operator's signer, which lets the node send and fetch attachments."`
	FilesAllow     []string `and:"files" placeholder:"ORIGIN" help:"An origin of the object store, such as https://s3.example.org. It may be repeated."`
	FilesTokenFile string   `type:"existingfile" placeholder:"FILE" help:"The bearer token for the signer."`
	FilesMaxSize   int64    `placeholder:"BYTES" help:"The largest attachment to send or fetch (default: 1 GiB)."`
}

// openFiles returns nil if the flags name no signer.
func (f attachmentFlags) openFiles(nodeDir string) (*files.Client, error) {
	if f.FilesSigner == "" {
		return nil, nil
	}
	config := files.Config{Dir: filepath.Join(nodeDir, "transfers"), Signer: f.FilesSigner, Allow: f.FilesAllow, MaxSize: f.FilesMaxSize}
	token, err := f.filesToken()
	if err != nil {
		return nil, err
	}
	if token != "" {
		config.Token = func() string { return token }
	}
	return files.New(config)
}

// filesToken returns "" if the flags name no token.
func (f attachmentFlags) filesToken() (string, error) {
	if f.FilesTokenFile == "" {
		return "", nil
	}
	token, err := readSignerToken(f.FilesTokenFile)
	if err != nil {
		return "", fmt.Errorf("--files-token-file: %w", err)
	}
	return token, nil
}

func readSignerToken(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	words := strings.Fields(string(content))
	if len(words) != 1 {
		return "", errors.New("the file must hold one word, the token")
	}
	return words[0], nil
}

type signerCommand struct {
	Bucket    string `required:"" placeholder:"URL" help:"The bucket as clients reach it, such as https://s3.example.org/chat."`
	Region    string `default:"us-east-1" placeholder:"NAME" help:"The bucket's region (default: ${default})."`
	TokenFile string `required:"" type:"existingfile" placeholder:"FILE" help:"The bearer token that clients must show."`
	Listen    string `default:"127.0.0.1:7480" placeholder:"HOST:PORT" help:"The HTTP address (default: ${default}). Put a TLS proxy in front of it."`
	MaxSize   int64  `placeholder:"BYTES" help:"The largest file to accept (default: 1 GiB)."`

	Origin []string `placeholder:"ORIGIN" help:"Let a web app on this origin ask for URLs, such as https://chat.example.org. It may be repeated."`
}

func (*signerCommand) Help() string {
	return `The bucket's credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and for temporary ones AWS_SESSION_TOKEN. To authorize each user separately, mount the Go package files/presign in your own back end instead.`
}

func (c *signerCommand) Run(ctx context.Context) error {
	credentials := aws.Credentials{AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN")}
	if !credentials.HasKeys() {
		return errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to the bucket's credentials")
	}
	token, err := readSignerToken(c.TokenFile)
	if err != nil {
		return fmt.Errorf("--token-file: %w", err)
	}
	handler, err := presign.New(presign.Config{
		Bucket: c.Bucket, Region: c.Region, MaxSize: c.MaxSize, Origins: asBrowsersSend(c.Origin),
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
		Authorize: func(r *http.Request, _ presign.Access) error {
			if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+token)) != 1 {
				return errors.New("the bearer token is missing or wrong")
			}
			return nil
		},
	})
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer serve(listener, httpapi.NewPublicServer(handler))()
	announce("http://"+listener.Addr().String(), func() {})
	<-ctx.Done()
	return nil
}
