package commits

import "errors"

// ErrUncertain marks the error of a send whose message was written, and whose commit then failed. The next start may find it.
var ErrUncertain = errors.New("the message may be on the disk all the same")
