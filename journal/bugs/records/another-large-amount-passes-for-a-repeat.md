# Another large amount under a used ID passed for a repeat

**Found by.** A model acting as a tester.

**How it showed.** Adding 10^20 + 5000 after 10^20 + 1 got the first answer, and wasn't applied.

**Cause.** The JSON parser rounds long numbers to doubles before they are compared.

**Fix.** Long whole numbers are compared by their digits.

**Test.** `ObjectValues.AreComparedWithAllTheirDigits`.
