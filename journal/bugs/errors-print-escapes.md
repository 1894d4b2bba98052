# Errors passed a file's escape sequences to the terminal

## Found by

A model testing access and monitoring.

## How it showed

A JSON row whose field name held `ESC [ 2 J` cleared the screen, with the reports of other bad rows. Parser errors and a server's refusals did the
same.

## Cause

Each message was meant to clean the text that it quotes, and those made outside the importer did not.

## Fix

The two places that print them do it: the importer's report, and the handler of every command's failure. Some failures have several lines, such as the
end of a server's log, so that handler keeps line breaks and indents after them.

## Cost

None.

## Test

`UsersTextTest.aBadRowCannotCommandTheTerminal` and `aFailureCannotCommandTheTerminal`, which failed before.
