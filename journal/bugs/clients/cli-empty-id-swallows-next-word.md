# `--id=` took the next word as its value

**Found by.** a model testing the clients.

**How it showed.** `metalog append order/1 --id="$UNSET" paid` succeeded, with the ID `paid` and standard input as the data. Every option with a value did the same.

**Cause.** CLI11 reads `--name=` as `--name`.

**Fix.** Before parsing, such a word gets a zero byte at its end, which no real word can have, and every option takes that off again (`src/cli/words.cc`). So `--name=` means `--name ""`, and a flag refuses it.

**Cost.** None.

**Tried in vain.** Splitting the word into `--name` and an empty one would make the empty word the data after a flag such as `--hold=`.

**Test.** `test_an_empty_value_never_takes_the_next_word` in `tests/commands/test_records.py`.
