package main

import (
	"os"

	"kestrel.example/skein/lab/report"
)

// printReport writes a report to standard output, and returns errBroken if a promise was broken.
func printReport(rep *report.Report, asJSON bool) error {
	write := rep.WriteText
	if asJSON {
		write = rep.WriteJSON
	}
	if err := write(os.Stdout); err != nil || !rep.Broken() {
		return err
	}
	return errBroken
}
