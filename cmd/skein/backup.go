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
	File string `arg:"" help:"The tar file to write, or - for standard output."`
	clientFlags
}

func (*backupCommand) Help() string {
	return `The file holds the node's key and every channel's secret. To restore it, unpack it into an empty folder:

    skein backup --dir DIR skein.tar
    mkdir -m 700 NEW && tar -xf skein.tar -C NEW && skein node --dir NEW`
}

func (c *backupCommand) Run(ctx context.Context) error {
	if c.File == "-" && term.IsTerminal(int(os.Stdout.Fd())) {
		return errors.New("a backup is not for a terminal; name a file")
	}
	node, err := c.connect(ctx)
	if err != nil {
		return err
	}
	return node.get(ctx, "/v1/node/backup", func(tar io.Reader) (err error) {
		if c.File == "-" {
			_, err = io.Copy(os.Stdout, tar)
		} else {
			err = replaceFile(c.File, tar)
		}
		if err != nil {
			return fmt.Errorf("the backup failed: %w", err)
		}
		return nil
	})
}
