package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"kestrel.example/skein/lab/scenario"
	"kestrel.example/skein/lab/swarm"
)

func examineCommand(_ context.Context, args []string) error {
	flags := newFlags("examine --records FOLDER [--dossier FILE] --sheet FILE")
	records := flags.String("records", "", "the `folder` that slice was given")
	dossier := flags.String("dossier", "", "the `file` that judge wrote last; none in the first round")
	out := flags.String("sheet", "", "the `file` to write")
	if rest, err := parseFlags(flags, args); err != nil {
		return err
	} else if len(rest) > 0 || *records == "" || *out == "" {
		return fmt.Errorf("want: skein-lab %s", flags.Name())
	}
	var d swarm.Dossier
	if *dossier != "" {
		if err := readFile(*dossier, &d); err != nil {
			return err
		}
	}
	sheet, err := swarm.Examine(*records, &d)
	if err != nil {
		return err
	}
	return writeFile(*out, sheet)
}

func judgeCommand(_ context.Context, args []string) error {
	flags := newFlags("judge --dossier FILE [flags] SHEET...")
	path := flags.String("dossier", "", "the `file` that gathers the rounds; made if absent")
	asJSON := flags.Bool("json", false, "print the report as JSON")
	declared := declarationFlags(flags)
	files, err := parseFlags(flags, args)
	if err != nil {
		return err
	} else if *path == "" {
		return fmt.Errorf("want: skein-lab %s", flags.Name())
	}
	var d swarm.Dossier
	if err := readFile(*path, &d); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if !d.Complete() || len(files) > 0 {
		if err := gather(&d, files, *declared); err != nil {
			return err
		}
		if err := writeFile(*path, &d); err != nil {
			return err
		}
	}
	if !d.Complete() {
		fmt.Fprintf(os.Stderr, "Next, run examine on every machine with %s, and judge with the new sheets.\n", *path)
		return nil
	}
	r, err := d.Report()
	return conclude(r, err, *asJSON)
}

func gather(d *swarm.Dossier, files []string, declared []swarm.Declaration) error {
	if d.Round() > 0 && len(declared) > 0 {
		return errors.New("--pause and --partition belong to the first round")
	}
	sheets := make([]*swarm.Sheet, len(files))
	for i, file := range files {
		sheets[i] = new(swarm.Sheet)
		if err := readFile(file, sheets[i]); err != nil {
			return err
		}
	}
	if err := d.Add(sheets); err != nil {
		return err
	}
	return d.Declare(declared)
}

func conferCommand(ctx context.Context, args []string) error {
	flags := newFlags("confer --index N --hosts LIST --records FOLDER [flags]")
	s := newSliceFlags(flags, "every machine's TCP port")
	asJSON := flags.Bool("json", false, "print the report as JSON")
	declared := declarationFlags(flags)
	if rest, err := parseFlags(flags, args); err != nil {
		return err
	} else if len(rest) > 0 || s.hosts == "" || s.Records == "" {
		return fmt.Errorf("want: skein-lab %s", flags.Name())
	}
	if err := s.resolve(ctx); err != nil {
		return err
	}
	d, err := swarm.Confer(ctx, s.Slice, *declared)
	if d == nil {
		return err
	}
	r, err := d.Report()
	return conclude(r, err, *asJSON)
}

// declarationFlags adds --pause and --partition, and returns the list that they fill.
func declarationFlags(flags *flag.FlagSet) *[]swarm.Declaration {
	declared := new([]swarm.Declaration)
	for _, kind := range []scenario.Kind{scenario.Pause, scenario.Partition} {
		flags.Func(kind.String(), "declare a "+kind.String()+" of slices from outside: `FIRST..LAST,AT,FOR`, such as 0..9,20s,15s",
			func(text string) error {
				d, err := parseDeclaration(kind, text)
				*declared = append(*declared, d)
				return err
			})
	}
	return declared
}

func parseDeclaration(kind scenario.Kind, text string) (swarm.Declaration, error) {
	parts := strings.Split(text, ",")
	if len(parts) != 3 {
		return swarm.Declaration{}, errors.New("want FIRST..LAST,AT,FOR")
	}
	machines, rangeErr := parseRange(parts[0])
	at, atErr := time.ParseDuration(parts[1])
	length, lengthErr := time.ParseDuration(parts[2])
	return swarm.Declaration{Kind: kind, Machines: machines, At: at, For: length}, errors.Join(rangeErr, atErr, lengthErr)
}

func readFile[T swarm.Sheet | swarm.Dossier](path string, into *T) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := swarm.Read(f, into); err != nil {
		return fmt.Errorf("%s is damaged or not the right kind of file: %w", path, err)
	}
	return nil
}

func writeFile[T swarm.Sheet | swarm.Dossier](path string, value *T) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(swarm.Write(f, value), f.Close())
}
