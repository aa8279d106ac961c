# The console ended the wrong session

Keeping an ended row under the pointer was not enough: a wrapping banner, a replaced last row or a touch screen still moved another session's button there.
Each action now asks for a confirmation that names its owner.

| Other fault | Cause |
| --- | --- |
| A staged source with an error set the lag and the banner | Its `state` is `error`; only `staged` tells. |
| A selected "up" outlasted its node | Selected text was never updated. That special case is gone. |
| Cancel stayed disabled after a node's pause | A row that returned was not enabled again. |
| Sources kept the order of the first poll | Keyed rows keep their index, which only tables with buttons need. |
| A finished empty source made tables incomplete | It has no watermark. |

`ConsoleTest` covers them.
