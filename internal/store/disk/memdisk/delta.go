package memdisk

import "encoding/binary"

// A delta is a series of steps. A step has some literal bytes, and then a match that is copied from a library's text:
//
//	literal length * stepForms + form | literal bytes | match length, from form 1 | its place in the text, in form 2
//
// The first step has form 2, so two deltas in a row are a delta.
const (
	// stepAlike is stepOnward with the same length as the step before, as in a table whose rows all differ in one field.
	stepAlike = iota
	// In stepOnward the literal bytes replace as many of the text, after the last match.
	stepOnward
	stepElsewhere
	stepForms
)

// stepper writes the steps of one delta. The last stood for length bytes, and its match reached end.
type stepper struct{ length, end int }

func (w *stepper) append(delta, literal []byte, at, match int) []byte {
	form := stepAlike
	if w.length == 0 || at != w.end+len(literal) {
		form = stepElsewhere
	} else if len(literal)+match != w.length {
		form = stepOnward
	}
	delta = append(binary.AppendUvarint(delta, uint64(len(literal)*stepForms+form)), literal...)
	if form >= stepOnward {
		delta = binary.AppendUvarint(delta, uint64(match))
	}
	if form == stepElsewhere {
		delta = binary.AppendUvarint(delta, uint64(at))
	}
	w.length, w.end = len(literal)+match, at+match
	return delta
}

func decode(into, delta, text []byte, skip int) (n int) {
	put := func(run []byte) {
		n += copy(into[n:], run[min(skip, len(run)):])
		skip = max(skip-len(run), 0)
	}
	number := func() int {
		value, size := binary.Uvarint(delta)
		delta = delta[size:]
		return int(value)
	}
	for length, at := 0, 0; len(delta) > 0 && n < len(into); {
		first := number()
		literal, form := first/stepForms, first%stepForms
		put(delta[:literal])
		delta, at = delta[literal:], at+literal
		if form >= stepOnward {
			length = literal + number()
		}
		if form == stepElsewhere {
			at = number()
		}
		put(text[at:][:length-literal])
		at += length - literal
	}
	return n
}
