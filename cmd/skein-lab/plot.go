package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"kestrel.example/skein/lab/report"
)

func init() {
	commands["plot"] = command{"draw the wait and the upload of a JSON report as SVG", plotCommand}
}

func plotCommand(_ context.Context, args []string) error {
	flags := newFlags("plot REPORT.json [flags]")
	prefix := flags.String("out", "", "write `PREFIX`-wait.svg, -upload.svg and -phones.svg (default: beside the report)")
	paths, err := parseFlags(flags, args)
	if err != nil {
		return err
	}
	if len(paths) != 1 {
		return errors.New("give one report, as written by sim --json or run --json")
	}
	data, err := os.ReadFile(paths[0])
	if err != nil {
		return err
	}
	var r report.Report
	if err := json.Unmarshal(data, &r); err != nil {
		return fmt.Errorf("%s is not a JSON report: %w", paths[0], err)
	}
	if len(r.Timeline) == 0 {
		return fmt.Errorf("%s has no timeline", paths[0])
	}
	if *prefix == "" {
		*prefix = strings.TrimSuffix(paths[0], ".json")
	}
	return errors.Join(
		savePlot(*prefix+"-wait.svg", r.PlotWait),
		savePlot(*prefix+"-upload.svg", r.PlotUpload),
		savePlot(*prefix+"-phones.svg", r.PlotPhones),
	)
}

func savePlot(path string, draw func(io.Writer) error) error {
	var svg bytes.Buffer
	if err := draw(&svg); err != nil {
		return err
	}
	if err := os.WriteFile(path, svg.Bytes(), 0o644); err != nil {
		return err
	}
	fmt.Println(path)
	return nil
}
