package internal_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// A link's text in docs/code.md may name a function, which the linked file must then declare.
var docLink = regexp.MustCompile("\\[(?:`(\\w+)`|[^]]*)\\]\\(([^)#]+)[^)]*\\)")

func TestTheMapOfTheCodeLeadsToFunctionsThatExist(t *testing.T) {
	page, err := os.ReadFile("../docs/code.md")
	if err != nil {
		t.Fatal(err)
	}
	functions := 0
	for _, link := range docLink.FindAllStringSubmatch(string(page), -1) {
		name, target := link[1], link[2]
		text, err := os.ReadFile(filepath.Join("../docs", target))
		if err != nil {
			t.Error(err)
		} else if name != "" && filepath.Ext(target) == ".go" {
			functions++
			if !regexp.MustCompile(`(?m)^func (\([^)]*\) )?` + name + `\(`).Match(text) {
				t.Errorf("%s has no function %s", target, name)
			}
		}
	}
	if functions == 0 {
		t.Error("the page links to no function")
	}
}
