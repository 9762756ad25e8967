# Y1 to Y3: the dashboard showed wrong figures

| Bug | Cause | Fix |
|---|---|---|
| Y1: Enter on `null` in a Find box opened another key's history, or none. NULL and `"NULL"` looked the same | The box, the card's filter and the history each read the text in their own way | One notation, `formatCell`, with its inverse `parseCell`. The card and the history use the same exact filter |
| Y2: 586.05 read as 58 at a card's edge | A wide table scrolled sideways, and its container clipped the last visible cell | A card whose table overflows takes a whole row, and then wraps each row |
| Y3: a history joined two definitions | It detected a replacement only by missing columns | `/v1/catalog` gives the start of each definition, and the history leaves out earlier windows |

Card widths that follow their content were rejected for Y2, because the cards would move with each window. For Y3, a mark in the chart would have left its maximum to mix both definitions.

**Test.** `DashboardHistoryIT`, in Chromium.
