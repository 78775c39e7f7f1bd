package fleet

import (
	"errors"
	"reflect"
	"strings"
	"testing"
)

func TestPassIsFoundAsPeoplePasteIt(t *testing.T) {
	for _, account := range []string{"a", "ab", "abc"} { // each way for base64 to end
		token, _ := Admission{Account: account, Channels: 1, Bytes: 1}.Sign(operator)
		pass := Pass{found(t, 3), token}
		text := pass.String()
		for _, pasted := range []string{
			`"` + text + `"`, "\ufeff" + text + "\r\n", "Your skeinfleet1 pass: “" + text + "”.", text + " a", text + " ok", text + " bye", text + " is it",
			"> " + text[:70] + "\r\n> " + text[70:], text + "\n" + text, "S" + text[1:], strings.ToUpper(passPrefix) + text[len(passPrefix):],
		} {
			if got, err := ParsePass(pasted); err != nil || !reflect.DeepEqual(got, pass) {
				t.Errorf("%.30q gives %v", pasted, err)
			}
		}
		for _, changed := range []string{strings.ToUpper(text), strings.ToLower(text)} {
			if _, err := ParsePass(changed); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), "case") {
				t.Errorf("%.30q gives %v", changed, err)
			}
		}
		if _, err := ParsePass(text + " or " + Pass{List: pass.List}.String()); !errors.Is(err, ErrInvalid) {
			t.Errorf("two passes give %v", err)
		}
	}
}
