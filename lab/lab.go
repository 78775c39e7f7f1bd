// Package lab holds the figures that the scenarios are to reach. The packages below it plan, run and
// judge scenarios.
package lab

import _ "embed" // for Targets

// Targets is a TOML file with a table for each scenario, and one named "all". Each maps a path into
// the report to a bound, such as "<= 600".
//
//go:embed targets.toml
var Targets []byte
