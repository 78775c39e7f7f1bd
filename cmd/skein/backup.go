package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/term"
)

type backupCommand struct {
	File string `arg:"" help:"The tar file to write, a pipe, or - for standard output."`
	clientFlags
}

func (*backupCommand) Help() string {
	return `The file holds the node's key and every channel's secret. To restore it, unpack it into an empty folder:

    skein backup --dir DIR skein.tar
    mkdir -m 700 NEW && tar -xf skein.tar -C NEW && skein node --dir NEW`
}

func (c *backupCommand) Run(ctx context.Context) error {
	node, err := c.connect(ctx)
	if err != nil {
		return err
	}
	return node.get(ctx, "/v1/node/backup", func(tar io.Reader) error {
		if err := c.write(tar); err != nil {
			return fmt.Errorf("the backup failed: %w", err)
		}
		return nil
	})
}

// write replaces a plain file. It writes into anything else, such as a pipe or a device, which must stay what it is.
func (c *backupCommand) write(tar io.Reader) error {
	if c.File == "-" {
		return pour(os.Stdout, tar)
	}
	info, err := os.Stat(c.File)
	if err != nil || info.Mode().IsRegular() {
		return replaceFile(c.File, tar)
	}
	out, err := os.OpenFile(c.File, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(pour(out, tar), out.Close())
}

func pour(out *os.File, tar io.Reader) error {
	if term.IsTerminal(int(out.Fd())) {
		return errors.New("it is not for a terminal; name a file")
	}
	if _, err := io.Copy(out, tar); err != nil {
		return err
	}
	if info, err := out.Stat(); err == nil && (info.Mode().IsRegular() || info.Mode().Type() == os.ModeDevice) {
		return out.Sync()
	}
	return nil
}
