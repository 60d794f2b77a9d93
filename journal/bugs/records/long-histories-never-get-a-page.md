# Long histories never got a whole page

An independent load with heavy tails found it: on a deep log, calm reads' p99 was over 500 ms on 0.6.0, and 10 on 0.5.0.

A page kept only its newest 512 KiB, began again after a large record, and grew downward only from one whole answer. So each replay of a long shipment read a block for each record.

A page may now have gaps, which a replay mends. [gaps-in-pages](../../gaps-in-pages.md) has the design, its figures and its costs. The stories of `LongTagPages` fail without it.
