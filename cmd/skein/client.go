package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"kestrel.example/skein/internal/app/page"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/store/disk"
)

// answerTimeout is far longer than a healthy node takes to answer.
const answerTimeout = 5 * time.Second

// clientFlags are those of the commands that ask a running node.
type clientFlags struct {
	Dir string `default:"${folders}/node" type:"path" placeholder:"DIR" help:"The folder of a running \"skein node\" (default: ${default})."`
}

// client calls a node that has proved itself. It sends a pass, and never the token.
type client struct{ dir, url, pass string }

func (f clientFlags) connect(ctx context.Context) (client, error) {
	url, urlErr := readSetting(f.Dir, urlFile)
	token, tokenErr := readSetting(f.Dir, tokenFile)
	if err := cmp.Or(urlErr, tokenErr); err != nil {
		return client{}, fmt.Errorf(`this asks "skein node", which has not run in %s: %w`, f.Dir, err)
	}
	if token == "" {
		return client{}, fmt.Errorf("the file %q in %s is empty; the node makes a new one when it starts", tokenFile, f.Dir)
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	pass, err := page.Pass(ctx, url, token)
	if err != nil {
		return client{}, silent(f.Dir, err)
	}
	c := client{f.Dir, url, pass}
	return c, c.get(ctx, "/v1/node", c.checkDevice)
}

// checkDevice fails if the node is not the folder's. A copy that an earlier release has made a new device has the same token.
func (c client) checkDevice(body io.Reader) error {
	var node struct{ Device string }
	if err := json.NewDecoder(body).Decode(&node); err != nil {
		return silent(c.dir, err)
	}
	own, known := folder.PeekDevice(disk.Peek(c.dir))
	if known && node.Device != fmt.Sprintf("%x", own) && node.Device != fmt.Sprintf("%x", folder.DeviceName{}) {
		return silent(c.dir, fmt.Errorf("another device has taken %s", c.url))
	}
	return nil
}

func silent(dir string, err error) error {
	return fmt.Errorf("the node in %s does not answer: %w", dir, err)
}

// get passes the body of the reply to read.
func (c client) get(ctx context.Context, path string, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.url+path, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.pass)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return silent(c.dir, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		var problem struct{ Error string }
		_ = json.NewDecoder(response.Body).Decode(&problem)
		return fmt.Errorf("the node in %s refuses: %s", c.dir, cmp.Or(problem.Error, response.Status))
	}
	return read(response.Body)
}
