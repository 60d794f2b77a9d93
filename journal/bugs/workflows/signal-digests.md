# One of two signals whose IDs hashed alike was dropped

**Found by:** A model testing workflows on real processes.

**How it showed:** Two IDs whose keys agree in 64 bits, from a search of three minutes, were both accepted. The workflow got one, and didn't list the other as
untaken.

**Cause:** A repeat was recognised by 16 hex digits of the key.

**Fix:** It is recognised by all 32. A checkpoint keeps the first halves where earlier SDKs read them, and the second halves in `signal_tails`.

**Cost:** A checkpoint grows by 16 bytes for each remembered signal, up to 160 KB. Reasoned.

**Test:** `tests/sdk/test_workflow_signals.py`, `test_an_id_whose_key_begins_like_an_earlier_one_counts`, in all three SDKs.
