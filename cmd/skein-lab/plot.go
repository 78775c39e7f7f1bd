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

func plotCommand(_ context.Context, args []string) error {
	flags := newFlags("plot REPORT.json... [flags]")
	prefix := flags.String("out", "", "write `PREFIX`-wait.svg, -upload.svg and -phones.svg, or for several reports -sizes.svg (default: beside the first)")
	load := flags.Bool("load", false, "draw the reports against their offered load, as PREFIX-goodput.svg and -wait.svg")
	paths, err := parseFlags(flags, args)
	if err != nil {
		return err
	}
	if len(paths) == 0 {
		return errors.New("give a report, as written by sim --json or run --json")
	}
	reports := make([]*report.Report, len(paths))
	for i, path := range paths {
		if reports[i], err = loadReport(path); err != nil {
			return err
		}
	}
	if *prefix == "" {
		*prefix = strings.TrimSuffix(paths[0], ".json")
	}
	if *load {
		return errors.Join(
			savePlot(*prefix+"-goodput.svg", func(w io.Writer) error { return report.PlotGoodput(w, reports) }),
			savePlot(*prefix+"-wait.svg", func(w io.Writer) error { return report.PlotLoadWait(w, reports) }),
		)
	}
	if len(reports) > 1 {
		return savePlot(*prefix+"-sizes.svg", func(w io.Writer) error { return report.PlotSizes(w, reports) })
	}
	r := reports[0]
	if len(r.Timeline) == 0 {
		return fmt.Errorf("%s has no timeline", paths[0])
	}
	return errors.Join(
		savePlot(*prefix+"-wait.svg", r.PlotWait),
		savePlot(*prefix+"-upload.svg", r.PlotUpload),
		savePlot(*prefix+"-phones.svg", r.PlotPhones),
	)
}

func loadReport(path string) (*report.Report, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var r report.Report
	if err := json.Unmarshal(data, &r); err != nil {
		return nil, fmt.Errorf("%s is not a JSON report: %w", path, err)
	}
	return &r, nil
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
