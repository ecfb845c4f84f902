"""A client for Tercet that takes and gives pandas data frames.

    client = tercet.Client.from_cluster("/tmp/tercet", site="oslo")
    client.ingest(calls, columns=("caller", "callee"), international=True)
    client.subscribers([4791234567])    # includes those calls

Every frame that it returns has its T in `frame.attrs["watermark"]`.
"""

from __future__ import annotations

import collections.abc
import concurrent.futures
import contextlib
import copy
import dataclasses
import datetime
import errno
import functools
import http.client
import itertools
import json
import os
import pathlib
import random
import re
import socket
import ssl
import threading
import time
import typing
import urllib.error
import urllib.parse
import urllib.request
import uuid
import warnings

import numpy as np
import pandas as pd

MAX_NUMBER = 999_999_999_999_999
_NUMBERS_PER_QUESTION = 1_000
# Each waits for the most distant of its numbers' homes.
_QUESTIONS_AT_ONCE = 8
_REQUEST_TIMEOUT_S = 30
_PROBE_EVERY_S = 1
_PROBE_TIMEOUT_S = 3
# A node is probed once a reply has taken this long, and compared with the next node once that probe has taken as long.
_OVERDUE_S = 0.4
# A node that is stopping still replies for a second after it has closed its port. So many probes take longer.
_GONE_AFTER_REFUSALS = 4
# A node sends something every 2 s, even while T stands still.
_WATCH_SILENCE_S = 4.5
_FIRST_PAUSE_S = 0.05
_LONGEST_PAUSE_S = 2.0
_TOO_NARROW = "is too narrow for this batch"
# How long after it was sent an attempt at a batch may still be stamped.
_ATTEMPT_LIFE_S = 2 * _REQUEST_TIMEOUT_S
# An acknowledged batch is held for this long, as far as the memory allows, and is then looked up.
_HOLD_S = 10
_MOST_HELD_BYTES = 64 << 20
_MOST_RUNS = 10_000
# A site recognises a resend for at least this long.
_REMEMBERED_S = 3600
# A batch that has been tried for this long is looked up first. It may have been saved an hour before its first attempt.
_LOOK_UP_AFTER_S = 1800
# The cost of these follows from their numbers, so asking again does not help if it is too high.
_SEARCHES = ("/days", "/group", "/near")
# After these, a change may have been made all the same.
_MAY_HAVE_LANDED = {"in_doubt", "no_reply", "no_quorum", "internal", "corrupt", "fenced"}
# As in files, an earlier time is a placeholder, and a later one is a mistake.
_EARLIEST_CALL_MS = 631_152_000_000
_MOST_AHEAD_MS = 86_400_000
# From libphonenumber, as the command has them: each country's code, the prefix that is dialled only within it, and the
# lengths that its numbers have after the code, as one hexadecimal digit each.
_PLAN_TABLE = """
1:1:a 7:8:ae 20:0:89a 27:0:56789a 30::abc 31:0:56789ab 32:0:89 33:0:9 34::9 36:06:89 39::6789abc 40:0:69 41:0:9c
43:0:456789abcd 44:0:79a 45::8 46:0:6789ac 47::58 48::6789a 49:0:456789abcde 51:0:89 52::a 53:0:678a 54:0:ab 55:0:89ab
56::9ab 57:0:8ab 58:0:a 60:0:89a 61:0:56789ac 62:0:789abcde 63:0:689abcd 64:0:56789abcde 65::8ab 66:0:89ad 81:0:89abcde
82:0:5689abcde 84:0:789a 86:0:789abc 90:0:7acd 91:0:89abcd 92:0:89abc 93:0:9 94:0:9 95:0:6789a 98:0:4567a 211:0:9
212:0:9 213:0:89 216::8 218:0:9 220::79 221::9 222::8 223::8 224::89 225::a 226::8 227::8 228::8 229::a 230::78a
231:0:789 232:0:8 233:0:89 234:0:abcde 235::8 236::8 237::89 238::7 239::7 240::9 241::78 242::9 243:0:789a 244::9
245::79 246::7 247::56 248::7 249:0:9 250:0:89 251:0:9 252:0:6789 253::8 254:0:789a 255:0:9 256:0:9 257::8 258::89
260:0:9 261:0:9 262:0:9 263:0:79a 264:0:89 265:0:79 266::8 267::78a 268::89 269::7 290::45 291:0:7 297::7 298::6 299::6
350::8 351::9 352::456789ab 353:0:789a 354::79 355:0:6789 356::8 357::8 358:0:56789abc 359:0:6789c 370:0:8 371::8
372::78a 373:0:8 374:0:8 375:8:6789ab 376::689 377:0:89 378::8a 380:0:9a 381:0:6789abc 382:0:89 383:0:89abc 385:0:789
386:0:5678 387:0:89 389:0:8 420::9abc 421:0:679 423:0:79 500::5 501::7b 502::8b 503::78b 504::8b 505::8 506::8a
507::78ab 508:0:69 509::8 590:0:9 591:0:89 592::7 593:0:89ab 594:0:9 595:0:6789ab 596:0:9 597::67 598:0:456789abcd
599::78 670::78 672::6 673::7 674::7 675::78 676::57 677::57 678::57 679::7b 680::7 681::69 682::5 683::47 685::567a
686:0:58 687::6 688::567 689::689 690::4567 691::7 692:1:7 800::8 808::8 850:0:8a 852::56789b 853::78 855:0:89a
856:0:89a 870::9c 878::c 880:0:6789a 881::9a 882::789abc 883::89abc 886:0:789ab 888::b 960::7a 961:0:78 962:0:89
963:0:89 964:0:89a 965::78 966:0:9a 967:0:789 968::789 970:0:89a 971:0:56789abc 972:0:789abc 973::8 974::789b 975::78
976:0:89a 977:0:8ab 979::9 992::9 993:8:8 994:0:9 995:0:9 996:0:9a 998::9
"""
_PLANS = {code: (trunk, {int(n, 16) for n in lengths}) for code, trunk, lengths in (row.split(":") for row in _PLAN_TABLE.split())}
# The ranges in which a real number begins with a 0 or its country's code, as +91 91234 56789 does. It must match both patterns.
_RANGE_TABLE = r"""
27=[1-79]\d{8}|8\d{4,9}=(?:2(?:0330|4302)|52087)0\d{3}|(?:1[0-8]|2[1-378]|3[1-69]|4\d|5[1346-8])\d{7}|(?:1(?:3492[0-25]|4495[0235]|549(?:20|
5[01]))|4[34]492[01])\d{3}|8[1-4]\d{3,7}|(?:2[27]|47|54)4950\d{3}|(?:1(?:049[2-4]|9[12]\d\d)|(?:50[0-2]|[67]\d\d)\d\d|8(?:5\d{3}|7(?:08[67]|
158|28[5-9]|310)))\d{4}|(?:1[6-8]|28|3[2-69]|4[025689]|5[36-8])4920\d{3}|(?:12|[2-5]1)492\d{4};31=(?:[124-7]\d\d|3(?:[02-9]\d|1[0-8]))\d{6}|
8\d{6,9}|9\d{6,10}|1\d{4,5}=(?:1(?:[035]\d|1[13-578]|6[124-8]|7[24]|8[0-467])|2(?:[0346]\d|2[2-46-9]|5[125]|9[479])|3(?:[03568]\d|1[3-8]|2[0
1]|4[1-8])|4(?:[0356]\d|1[1-368]|7[58]|8[15-8]|9[23579])|5(?:[0358]\d|[19][1-9]|2[1-57-9]|4[13-8]|6[126]|7[0-3578])|7\d\d)\d{6};39=0\d{5,11}
|1\d{8,10}|3(?:[0-8]\d{7,10}|9\d{7,8})|(?:43|55|70)\d{8}|8\d{5}(?:\d{2,4})?=3[2-9]\d{7,8}|(?:31|43)\d{8};39=0\d{5,10}|3[0-8]\d{7,10}|55\d{8}
|8\d{5}(?:\d{2,4})?|(?:1\d|39)\d{7,8}=3[1-9]\d{8}|3[2-9]\d{7};39=0\d{5,11}|1\d{8,10}|3(?:[0-8]\d{7,10}|9\d{7,8})|(?:43|55|70)\d{8}|8\d{5}(?:
\d{2,4})?=0(?:669[0-79]\d{1,6}|831\d{2,8})|0(?:1(?:[0159]\d|[27][1-5]|31|4[1-4]|6[1356]|8[2-57])|2\d\d|3(?:[0159]\d|2[1-4]|3[12]|[48][1-6]|6
[2-59]|7[1-7])|4(?:[0159]\d|[23][1-9]|4[245]|6[1-5]|7[1-4]|81)|5(?:[0159]\d|2[1-5]|3[2-6]|4[1-79]|6[4-6]|7[1-578]|8[3-8])|6(?:[0-57-9]\d|6[0
-8])|7(?:[0159]\d|2[12]|3[1-7]|4[2-46]|6[13569]|7[13-6]|8[1-59])|8(?:[0159]\d|2[3-578]|3[2356]|[6-8][1-5])|9(?:[0159]\d|[238][1-5]|4[12]|6[1
-8]|7[1-6]))\d{2,7}|(?:0878\d{3}|89(?:2\d|3[04]|4(?:[0-4]|[5-9]\d\d)|5[0-4]))\d\d|(?:1(?:44|6[346])|89(?:38|5[5-9]|9))\d{6};39=0\d{5,10}|3[0
-8]\d{7,10}|55\d{8}|8\d{5}(?:\d{2,4})?|(?:1\d|39)\d{7,8}=06698\d{1,6}|(?:0878\d{3}|89(?:2\d|3[04]|4(?:[0-4]|[5-9]\d\d)|5[0-4]))\d\d|(?:1(?:4
4|6[346])|89(?:38|5[5-9]|9))\d{6};43=1\d{3,12}|2\d{6,12}|43(?:2\d{4,5}|[3467]\d{4}|5[02-9]\d{3,9}|8\d{4,6}|9\d{4,7})|5\d{4,12}|8\d{7,12}|9\d
{8,12}|(?:[367]\d|4[0-24-9])\d{4,11}=1(?:11\d|[2-9]\d{3,11})|(?:316|463)\d{3,10}|648[34]\d{3,9}|(?:51|66|73)2\d{3,10}|(?:2(?:1[467]|2[13-8]|
5[2357]|6[1-46-8]|7[1-8]|8[124-7]|9[1458])|3(?:1[1-578]|3[23568]|4[5-7]|5[1378]|6[1-38]|8[3-68])|4(?:2[1-8]|35|7[1368]|8[2457])|5(?:2[1-8]|3
[357]|4[147]|5[12578]|6[37])|6(?:13|2[1-47]|4[135-7]|5[468])|7(?:2[1-8]|35|4[13478]|5[68]|6[16-8]|7[1-6]|9[45]))\d{4,10};46=(?:[26]\d\d|9)\d
{9}|[1-9]\d{8}|[1-689]\d{7}|[1-4689]\d{6}|2\d{5}=(?:(?:[12][136]|3[356]|4[0246]|6[03]|8\d)\d|90[1-9])\d{4,6}|(?:1(?:2[0-35]|4[0-4]|5[0-25-9]
|7[13-6]|[89]\d)|2(?:2[0-7]|4[0136-8]|5[0138]|7[018]|8[01]|9[0-57])|3(?:0[0-4]|1\d|2[0-25]|4[056]|7[0-2]|8[0-3]|9[023])|4(?:1[013-8]|3[0135]
|5[14-79]|7[0-246-9]|8[0156]|9[0-689])|5(?:0[0-6]|[15][0-5]|2[0-68]|3[0-4]|4\d|6[03-5]|7[013]|8[0-79]|9[01])|6(?:1[1-3]|2[0-4]|4[02-57]|5[0-
37]|6[0-3]|7[0-2]|8[0247]|9[0-356])|9(?:1[0-68]|2\d|3[02-5]|4[0-3]|5[0-4]|[68][01]|7[0135-8]))\d{5,6};48=(?:6|8\d\d)\d{7}|[1-9]\d{6}(?:\d{2}
)?|[26]\d{5}=(?:30|47\d\d)\d{5}|(?:1[2-8]|2[2-69]|3[2-4]|4[1-468]|5[24-689]|6[1-3578]|7[14-7]|8[1-79]|9[145])(?:[02-9]\d{6}|1(?:[0-8]\d{5}|9
\d{3}(?:\d{2})?));49=[2579]\d{5,14}|490[579]\d{1,4}|49(?:01|[34]0|69|8\d)\d\d?|49(?:0[468]|37|49|60|7[089]|9\d)\d{1,3}|49(?:0[023]|2[024-9]|
3[2-689]|7[1-7])\d{1,8}|(?:1|[368]\d|4[0-8])\d{3,13}|49(?:[15]\d|2[13]|31|[46][1-8])\d{1,9}=32\d{9,11}|49[1-6]\d{10}|322\d{6}|49[0-7]\d{3,9}
|(?:[34]0|[68]9)\d{3,13}|(?:2(?:0[1-689]|[1-3569]\d|4[0-8]|7[1-7]|8[0-7])|3(?:[3569]\d|4[0-79]|7[1-7]|8[1-8])|4(?:1[02-9]|[2-48]\d|5[0-6]|6[
0-8]|7[0-79])|5(?:0[2-8]|[124-6]\d|[38][0-8]|[79][0-7])|6(?:0[02-9]|[1-358]\d|[47][0-8]|6[1-9])|7(?:0[2-8]|1[1-9]|[27][0-7]|3\d|[4-6][0-8]|8
[0-5]|9[013-7])|8(?:0[2-9]|1[0-79]|2\d|3[0-46-9]|4[0-6]|5[013-9]|6[1-8]|7[0-8]|8[0-24-6])|9(?:0[6-9]|[1-4]\d|[589][0-7]|6[0-8]|7[0-467]))\d{
3,12};53=(?:[2-7]|8\d\d)\d{7}|[2-47]\d{6}|[34]\d{5}=(?:5\d|6[2-4])\d{6};55=[1-467]\d{9,10}|55[1-46-9]\d{8}|[34]\d{7}|55\d{7,8}|(?:5[0-46-9]|
[89]\d)\d{7,9}=(?:[14689][1-9]|2[12478]|3[1-578]|5[13-5]|7[13-579])[2-5]\d{7}|(?:[14689][1-9]|2[12478]|3[1-578]|5[13-5]|7[13-579])(?:7|9\d)\
d{7};62=00[1-9]\d{9,14}|(?:[1-36]|8\d{5})\d{6}|00\d{9}|[1-9]\d{8,10}|[2-9]\d{7}=2[124]\d{7,8}|619\d{8}|2(?:1(?:14|500)|2\d{3})\d{3}|61\d{5,8
}|(?:2(?:[35][1-4]|6[0-8]|7[1-6]|8\d|9[1-8])|3(?:1|[25][1-8]|3[1-68]|4[1-3]|6[1-3568]|7[0-469]|8\d)|4(?:0[1-589]|1[01347-9]|2[0-36-8]|3[0-24
-68]|43|5[1-378]|6[1-5]|7[134]|8[1245])|5(?:1[1-35-9]|2[25-8]|3[124-9]|4[1-3589]|5[1-46]|6[1-8])|6(?:[25]\d|3[1-69]|4[1-6])|7(?:02|[125][1-9
]|[36]\d|4[1-8]|7[0-36-9])|9(?:0[12]|1[013-8]|2[0-479]|5[125-8]|6[23679]|7[159]|8[01346]))\d{5,8};62=00[1-9]\d{9,14}|(?:[1-36]|8\d{5})\d{6}|
00\d{9}|[1-9]\d{8,10}|[2-9]\d{7}=00(?:1803\d{5,11}|7803\d{7})|(?:177\d|800)\d{5,7};63=(?:[2-7]|9\d)\d{8}|2\d{5}|(?:1800|8)\d{7,9}=(?:(?:2[3-
8]|3[2-68]|4[2-9]|5[2-6]|6[2-58]|7[24578])\d{3}|88(?:22\d\d|42))\d{4}|(?:2|8[2-8]\d\d)\d{5};66=(?:001800|[2-57]|[689]\d)\d{7}|1\d{7,9}=(?:00
1800\d|1800)\d{6};81=00[1-9]\d{6,14}|[25-9]\d{9}|(?:00|[1-9]\d\d)\d{6}=00777(?:[01]|5\d)\d\d|(?:00(?:7778|882[1245])|(?:120|800\d)\d\d)\d{4}
|00(?:37|66|78)\d{6,13};82=00[1-9]\d{8,11}|(?:[12]|5\d{3})\d{7}|[13-6]\d{9}|(?:[1-6]\d|80)\d{7}|[3-6]\d{4,5}|(?:00|7)0\d{8}=00(?:308\d{6,7}|
798\d{7,9})|(?:00368|[38]0)\d{7};84=[12]\d{9}|[135-9]\d{8}|[16]\d{6,7}|7\d{6}=121[0-3]\d{5}|(?:1[46]0|(?:3\d|7[06-9])\d|5(?:[1689]\d|2[238]|
59)|8(?:[1-8]\d|9[6-9])|9(?:[0-8]\d|9[013-9]))\d{6};91=(?:000800|[2-9]\d\d)\d{7}|1\d{7,12}=(?:6(?:1279|828[01489])|7(?:887[02-9]|9313)|8(?:0
79[04-9]|(?:84|91)7[02-8]))\d{5}|(?:160[01]|6(?:(?:12|[2-4]1|5[17]|6[13]|80)[0189]|7(?:1[0189]|86))|7(?:1(?:2[0189]|9[0-5])|3(?:2[5-8]|[34][
017-9]|9[016-9])|5(?:[15][017-9]|2[04-9]|9[7-9])|6(?:0[0-47]|1[0-257-9]|2[0-4]|3[19]|5[4589])|70[0289]|88[089])|8(?:0(?:6[67]|7[02-8])|70[01
7-9]|84[01489]|91[0-289]))\d{6}|(?:731|8(?:16|2[014]|3[126]|6[136]|7[78]|83))(?:[0189]\d|7[02-8])\d{5}|(?:6(?:(?:1[1358]|2[2457]|3[2-4]|4[23
5-7]|5[2-689]|6[24578])\d|7(?:[23569]\d|4[0189]|8[0-57-9])|8(?:[14-6]\d|2[0-79]))|7(?:1(?:[013-8]\d|9[6-9])|3(?:2[0-49]|9[2-5])|5(?:2[1-3]|9
[0-6])|6(?:0[5689]|2[5-9]|3[02-8]|4\d|5[0-367])|70[13-7]|881))[0189]\d{5}|(?:6(?:[09]\d|1[04679]|2[03689]|3[05-9]|4[0489]|50|6[069]|7[07]|8[
7-9])|7(?:[024]\d|3[05-8]|5[0346-8]|6[6-9]|7[1-9]|8[0-79]|9[06-9])|8(?:0[01589]|1[0-57-9]|2[235-9]|3[03-57-9]|[45]\d|6[02457-9]|7[1-69]|8[0-
25-9]|9[02-9])|9\d\d)\d{7};91=(?:000800|[2-9]\d\d)\d{7}|1\d{7,12}=000800\d{7}|180(?:0\d{4,9}|3\d{9});92=122\d{6}|[24-8]\d{10,11}|9(?:[013-9]
\d{8,10}|2(?:1\d\d|2(?:[06-8]\d|1[01]))\d{7})|(?:[2-8]\d{3}|92(?:[0-7]\d|8[1-9]))\d{6}|[24-9]\d{8}|[89]\d{7}=(?:(?:21|42)[2-9]|58[126])\d{7}
|(?:2[25]|4[0146-9]|5[1-35-7]|6[1-8]|7[14]|8[16]|91)[2-9]\d{6,7}|(?:2(?:3[2358]|4[2-4]|9[2-8])|45[3479]|54[2-467]|60[468]|72[236]|8(?:2[2-68
9]|3[23578]|4[3478]|5[2356])|9(?:2[2-8]|3[27-9]|4[2-6]|6[3569]|9[25-8]))[2-9]\d{5,6}|(?:2(?:[125]|3[2358]|4[2-4]|9[2-8])|4(?:[0-246-9]|5[347
9])|5(?:[1-35-7]|4[2-467])|6(?:0[468]|[1-8])|7(?:[14]|2[236])|8(?:[16]|2[2-689]|3[23578]|4[3478]|5[2356])|9(?:1|22|3[27-9]|4[2-6]|6[3569]|9[
2-7]))111\d{6};95=1\d{5,7}|95\d{6}|(?:[4-7]|9[0-46-9])\d{6,8}|(?:2|8\d)\d{5,8}=(?:17[01]|9(?:2(?:[0-4]|[56]\d\d)|(?:3(?:[0-36]|4\d)|(?:6\d|8
[89]|9[4-8])\d|7(?:3|40|[5-9]\d))\d|4(?:(?:[0245]\d|[1379])\d|88)|5[0-6])\d)\d{4}|9[69]1\d{6}|9(?:[68]\d|9[089])\d{5};241=(?:[067]\d|11)\d{6
}|[2-7]\d{6}=[01]1\d{6}|(?:(?:0[2-7]|7[467])\d|6(?:0[0-4]|10|[256]\d))\d{5}|[2-7]\d{6};243=(?:(?:[189]|5\d)\d|2)\d{7}|[1-68]\d{6}=(?:(?:12|5
73)\d\d|276)\d{5}|[1-6]\d{6};247=(?:[01589]\d|[2-467])\d{4}=(?:0[1-9]|[1589]\d)\d{4};250=(?:06|[27]\d\d|[89]00)\d{6}=(?:06|2[23568]\d)\d{6};
358=[1-35689]\d{4}|7\d{10,11}|(?:[124-7]\d|3[0-46-9])\d{8}|[1-9]\d{5,8}=1[3-7][1-8]\d{3,6}|(?:19[1-8]|[23568][1-8]\d|9(?:00|[1-8]\d))\d{2,6}
;359=00800\d{7}|[2-7]\d{6,7}|[89]\d{6,8}|2\d{5}=(?:00800\d\d|800)\d{5};376=(?:1|6\d)\d{7}|[135-9]\d{5}=690\d{6}|[356]\d{5};383=2\d{7,8}|3\d{
7,11}|(?:4\d\d|[89]00)\d{5}=38\d{6,10}|(?:2[89]|39)(?:0\d{5,6}|[1-9]\d{5});386=[1-7]\d{7}|8\d{4,7}|90\d{4,6}=(?:[1-357][2-8]|4[24-8])\d{6};4
21=[2-689]\d{8}|[2-59]\d{6}|[2-5]\d{5}=(?:2(?:16|[2-9]\d{3})|(?:(?:[3-5][1-8]\d|819)\d|601[1-5])\d)\d{4}|(?:2|[3-5][1-8])1[67]\d{3}|[3-5][1-
8]16\d\d;507=(?:00800|8\d{3})\d{6}|[68]\d{7}|[1-57-9]\d{6}=800\d{4,5}|(?:00800|800\d)\d{6};508=[78]\d{8}|[2-9]\d{5}=80[6-9]\d{6}|(?:[236-9]\
d|4[1-35-9]|5[0-47-9])\d{4}|708(?:4[0-5]|5[0-6])\d{4}|(?:[236-9]\d|4[02-489]|5[02-9])\d{4};598=0004\d{2,9}|[1249]\d{7}|2\d{3,4}|(?:[49]\d|80
)\d{5}=0004\d{2,9}|(?:405|80[05])\d{4};683=(?:[4-7]|888\d)\d{3}=(?:[56]|888[1-9])\d{3};881=6\d{9}|[0-36-9]\d{8}=6\d{9}|[0-36-9]\d{8};886=(?:
00801|[2-689]\d\d)\d{6}|7\d{9,10}|[2-8]\d{7}|2\d{6}=(?:00801|80[0-79])\d{6}|800\d{5};971=(?:[4-7]\d|9[0-689])\d{7}|800\d{2,9}|[2-4679]\d{7}=
[2-4679][2-8]\d{6};972=1\d{6}(?:\d{3,5})?|[57]\d{8}|[1-489]\d{7}=153\d{8,9}|29[1-9]\d{5}|(?:2[0-8]|[3489]\d)\d{6};974=800\d{4}|(?:2|800)\d{6
}|(?:0080|[3-7])\d{7}=800\d{4}|(?:0080[01]|800)\d{6}
"""
_RANGES = [row.split("=") for row in "".join(_RANGE_TABLE.split()).split(";")]
# The reference topology gives Norway and Singapore nine digits. These cannot be a real subscriber's with a digit too many.
_MADE_UP = re.compile(r"(47|65)[01][0-9]{8}")
# Mexico has dropped a 1 from its mobile numbers, and Brazil has added a 9.
_OLD_MOBILES = {
    "52": (re.compile(r"^1([1-9][0-9]{9})$"), r"\1"),
    "55": (re.compile(r"^([14689][1-9]|2[12478]|3[1-578]|5[13-5]|7[13-579])([689][0-9]{7})$"), r"\g<1>9\2"),
}
# Words on a keypad, such as ANONYMOUS; counting along the keys; one digit repeated; and what has overflowed 32 bits.
_PLACEHOLDERS = {
    *(lead + word for lead in ("", "1") for word in "266696687 7378742833 2562533 8656696 86282452253 7748283 94844353".split()),
    *"123456789 1234567890 11234567890 10000000000 19999999999 2147483647 4294967295".split(),
    *(digit * length for digit in "123456789" for length in range(7, 16)),
}
_ONE_DIGIT = re.compile(r"([0-9])\1{5,}")
_ID = re.compile(r"(\+?[1-9][0-9]{0,14})(?:\.0)?")
_ADDRESS = re.compile(r"(?i)(?:[^<>]*<)?(?:sips?|tel|whatsapp):(\+[0-9().-]+|[0-9]+(?!.*phone-context))(?:[;@>][^<,]*)?")
_GROUPED = re.compile(r"\+[0-9][0-9 ()-]*")

Json = typing.Dict[str, typing.Any]
Numbers = typing.Union[int, str, typing.Iterable[typing.Union[int, str]]]
# Milliseconds since 1970, or a time, which is in UTC unless it has a zone.
Time = typing.Union[int, str, datetime.date]


class TercetError(Exception):
    """`code` is one of the API's stable codes.

    From `ingest`, the first `saved_rows` rows are saved, and "in_doubt" means that the batch after them may be too.
    """

    def __init__(self, code, detail, status=503, may_be_saved=False, retry_after_s=0, saved_rows=0, through=None, unlisted_through=None):
        super().__init__(f"{detail} [{code}]")
        self.code = code
        self.detail = detail
        self.status = status
        self.may_be_saved = may_be_saved
        self.retry_after_s = retry_after_s
        self.saved_rows = saved_rows
        # If a look-up has denied a batch: it can no longer be saved with this stamp or an earlier one.
        self.through = through
        # After a restore from a backup without a list of batches, that holds only for one first sent after this stamp.
        self.unlisted_through = unlisted_through
        self.is_final = False

    @property
    def temporary(self):
        return not self.is_final and (self.status >= 500 or self.code == "too_late" or self.status == 429 and self.code != "quota_exceeded")


class _TooLarge(Exception):
    """The batch is not saved, and its halves may be accepted."""


@dataclasses.dataclass
class _Held:
    """A batch that was acknowledged lately."""

    stamp: int
    pairs: np.ndarray
    about: dict[str, object]
    since: float


@dataclasses.dataclass
class _Outgoing:
    """A batch on its way."""

    sequence: int
    # A third column has the minutes of dated calls, which ascend.
    pairs: np.ndarray
    about: dict[str, object]
    # The latest not_after among the attempts that were not refused, or 0.
    doubtful_through: int = 0
    # The cluster's time at the first attempt that is in doubt, or else at the latest.
    first_sent: int = 0


class Client:
    """Tries the nodes in turn, with backoff, for up to `patience_s` for each request. Use it from one thread.

    `watermark` is the highest T or stamp seen. Every question carries it, so answers never go backward, and they
    include what this client has ingested. To ingest, give the URLs of one site: only that site recognises a retry.
    With `local`, answers are at the T that the node knows, and wait for no other site.
    """

    def __init__(self, urls, token=None, ca=None, patience_s=60, local: bool = False):
        self._local = local
        self._urls = [url.rstrip("/") for url in ([urls] if isinstance(urls, str) else urls)]
        if not self._urls:
            raise ValueError("there is no node to ask")
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._ca, self._ca_version = ca, _version_of(ca)
        self._trust = ssl.create_default_context(cafile=ca)
        self._producer = f"python-{uuid.uuid4()}"
        self._sequences = itertools.count(1)
        self._site: str | None = None
        # The cluster's time minus the monotonic clock. This machine's own time serves until the first reply.
        self._offset_ms: float | None = None
        # The last batch that `ingest` has left in doubt.
        self._doubt: _Outgoing | None = None
        self._held: dict[int, _Held] = {}
        self._held_bytes = 0
        self._suspects_an_outage = False
        # A cluster before format 11 takes only one minute in a batch.
        self._minutes_per_batch = _MOST_RUNS
        self.resent_rows = 0
        self.patience_s = patience_s
        self.watermark = 0
        self._latest_t = 0

    @classmethod
    def from_cluster(cls, folder, site=None, **options):
        """A client of one site of a local cluster, by default the first."""
        cluster = json.loads((pathlib.Path(folder) / "cluster.json").read_text())
        site = site or cluster["nodes"][0]["site"]
        urls = [node["url"] for node in cluster["nodes"] if node["site"] == site]
        return cls(urls, cluster.get("token"), cluster.get("ca"), **options)

    def ingest(self, records, columns=None, batch=100_000, international=False, called_at: object = None, backfill: bool = False, any_id: bool = False):
        """Sends a frame, or a list of pairs, and returns the highest stamp. Sending it twice changes no count.

        `columns` names the caller's and the callee's, unless there are only two. Nothing is sent if any number is invalid.
        The numbers of a frame, an array or any other table need a +, unless `international` vouches that each has its
        country code. Bare digits may be a national number, and a leading 0 is lost when a column is read as integers.
        Only plain pairs are international by definition. As in the command, a number is saved in one spelling, and
        placeholders, short codes and wrong lengths are invalid. With `any_id`, the ids are not telephone numbers.

        `called_at` is when the calls were made: a time with a zone, milliseconds since 1970, or the name of a column of
        either. Rows are then sent, and counted in `saved_rows`, in the order of their minutes. A `backfill` raises no alert.
        """
        records = list(records) if isinstance(records, collections.abc.Iterator) else records
        frame = pd.DataFrame(records)
        if isinstance(called_at, str):
            called_at, frame = frame[called_at], frame.drop(columns=called_at)
        frame = frame if columns is None else frame[list(columns)]
        if len(frame.index) == 0:
            return 0
        if frame.shape[1] != 2:
            raise ValueError("name the two columns that hold the numbers, as in columns=('caller', 'callee'); reset_index() brings them out of an index")
        needs_plus = not international and not _are_plain_pairs(records)
        read = functools.cache(lambda text: int(_id(text)) if any_id else _subscriber(text, needs_plus))
        pairs = np.column_stack([_numbers(frame.iloc[:, side], read) for side in (0, 1)]).astype("<i8")
        if not any_id:
            _require_unrounded(frame)
        if batch < 1:
            raise ValueError("a batch holds at least one record")
        if called_at is not None:
            minutes = _minutes(_for_each_row(called_at, records, frame.index))
            pairs = np.column_stack([pairs, minutes]).astype("<i8")[np.argsort(minutes, kind="stable")]
        stamps = []
        start = 0
        try:
            while start < len(pairs):
                some = pairs[start : start + batch]
                about: dict[str, object] = {"backfill": "true"} if backfill else {}
                if called_at is not None:
                    some = some[: np.unique(some[:, 2], return_counts=True)[1][: self._minutes_per_batch].sum()]
                try:
                    stamps.append(self._save_new(_Outgoing(next(self._sequences), some, about)))
                except _TooLarge:
                    batch = (len(some) + 1) // 2
                    continue
                start += len(some)
                stamps.append(self._review())
            if self._suspects_an_outage:
                stamps.append(self.confirm())
        except TercetError as error:
            if not start:
                raise
            detail = f"the first {start:,} of {len(pairs):,} rows are saved, but then: {error.detail}"
            raise TercetError(error.code, detail, error.status, error.may_be_saved, error.retry_after_s, start) from error
        return max(stamps)

    def settle(self) -> int | None:
        """After "in_doubt": returns that batch's stamp, or None once no attempt can save it any more, which takes a minute."""
        if self._doubt is None:
            raise ValueError("no batch was left in doubt")
        sequence, not_after = self._doubt.sequence, self._doubt.doubtful_through
        deadline = time.monotonic() + _ATTEMPT_LIFE_S + self.patience_s
        while time.monotonic() < deadline:
            try:
                return self._hold(self._doubt, self._stamp_of(sequence, self._doubt.first_sent, self.patience_s))
            except TercetError as error:
                if error.through is None:
                    raise
                if error.through >= not_after:
                    return None
            time.sleep(_PROBE_EVERY_S)
        raise TercetError("in_doubt", f"the batch is not saved, but may still be until {not_after}", may_be_saved=True)

    def confirm(self) -> int:
        """Looks up the batches of the last seconds, and sends again those that are lost. Returns their highest new stamp, or 0.

        It warns if the site does not answer within `patience_s`, and raises an error if a lost batch cannot be sent again.
        """
        deadline = time.monotonic() + self.patience_s
        self._suspects_an_outage = True
        stamp = self._review()
        while self._suspects_an_outage and time.monotonic() < deadline:
            time.sleep(_PROBE_EVERY_S)
            stamp = max(stamp, self._review())
        if self._suspects_an_outage:
            warnings.warn("the site does not say whether it still has the batches of its last seconds")
        return stamp

    def count(self, at=None):
        """A dict of `triangles`, `edges` and `watermark`."""
        return self._ask("/v1/count", at=at)

    def subscribers(self, numbers, at=None):
        """A row for each number, in the order given, and all at one T. A lone number counts as a list of one."""
        numbers = _one_or_more(numbers)
        at = self.count()["watermark"] if at is None else _stamp(at)

        def look_up(client: Client, start: int) -> list[Json]:
            some = ",".join(map(str, numbers[start : start + _NUMBERS_PER_QUESTION]))
            return client._ask("/v1/subscribers", numbers=some, at=at)["subscribers"]

        # The first question finds a node that answers, and the others begin with that one.
        rows = look_up(self, 0) if len(numbers) else []
        later = range(_NUMBERS_PER_QUESTION, len(numbers), _NUMBERS_PER_QUESTION)
        with concurrent.futures.ThreadPoolExecutor(_QUESTIONS_AT_ONCE) as threads:
            rows += itertools.chain.from_iterable(threads.map(lambda start: look_up(self._reader(), start), later))
        return _frame(rows, ["subscriber", "triangles", "contacts", "clustering"], at)

    def surges(self, window_s=60, limit=20, max_contacts: int | None = None, at: Time | None = None, prefix: int | str | None = None):
        """The window is up to 900 s, or whole days up to 30, and attrs["since"] says where it began."""
        digits = None if prefix is None else int(_id(str(prefix)))
        answer = self._ask("/v1/surges", window_s=window_s, limit=limit, max_contacts=max_contacts, prefix=digits, at=at)
        frame = _frame(answer["subscribers"], ["subscriber", "closed"], answer["watermark"])
        frame.attrs.update(since=answer.get("since"), cut_short=answer.get("cut_short", False))
        if frame.attrs["cut_short"]:
            warnings.warn("the search for surges was cut short, so more subscribers may be within max_contacts; try a shorter window")
        return frame

    def rings(self, window_s=60, limit=20, at: Time | None = None):
        answer = self._ask("/v1/rings", window_s=window_s, limit=limit, at=at)
        return _frame(answer["rings"], ["members", "closed"], answer["watermark"])

    def days(self, number: int | str, days: int = 30, at: Time | None = None) -> pd.DataFrame:
        """A number's triangles and contacts at the end of each UTC day, by first calls, among the edges that are present."""
        answer = self._ask(f"/v1/subscribers/{_number(number)}/days", days=days, at=at)
        return _frame(answer["days"], ["day", "triangles", "contacts"], answer["watermark"])

    def group(self, numbers: Numbers, on: datetime.date | str | None = None, at: Time | None = None) -> pd.DataFrame:
        """The edges among some numbers, as far as they had begun by the end of a UTC day. attrs["triangles"] counts theirs."""
        answer = self._ask("/v1/group", numbers=_joined(numbers), on=None if on is None else _day(on), at=at)
        frame = _frame(answer["edges"], ["members", "first_seen"], answer["watermark"]).astype({"first_seen": "Int64"})
        frame.attrs.update(watermark=answer["watermark"], triangles=answer["triangles"])
        return frame

    def near(
        self, numbers: Numbers | None = None, alert: int | str | None = None, limit: int = 20, max_contacts: int = 1000, at: Time | None = None
    ) -> pd.DataFrame:
        """Those who call some numbers, or an alert's members (`direct`), or have contacts in common with them (`shared`)."""
        given = None if numbers is None else _joined(numbers)
        answer = self._ask("/v1/near", numbers=given, alert=alert, limit=limit, max_contacts=max_contacts, at=at)
        return _frame(answer["subscribers"], ["subscriber", "direct", "shared"], answer["watermark"], "int64")

    def export(self, table, at=None, dates: bool = False):
        """All of "subscribers" or "edges" at one T, in one frame. It needs a service's or an operator's token.

        With `dates`, each edge has its `first_seen`.
        """
        pages = list(self.export_pages(table, at, dates=dates))
        whole = pd.concat(pages, ignore_index=True)
        whole.attrs = pages[0].attrs
        return whole

    def export_pages(self, table, at=None, limit=None, dates: bool = False):
        """As `export`, but yields one frame for each page, for a table that does not fit in memory."""
        cursor = None
        while True:
            page = self._ask(f"/v1/export/{table}", at=at, limit=limit, cursor=cursor, dates="true" if dates else None)
            frame = _frame(page["rows"], page["columns"], page["watermark"], "int64")
            if dates:
                frame["first_seen"] = frame["first_seen"].astype("Int64").mask(frame["first_seen"] == 0)
            yield frame
            cursor = page["next"]
            if cursor is None:
                return

    def subscriber(self, number: int | str, at: Time | None = None) -> Json:
        """One number's counts as a dict, in a single request."""
        return self._ask(f"/v1/subscribers/{_number(number)}", at=at)

    def contacts(self, number: int | str, at: Time | None = None) -> pd.DataFrame:
        return self._listing(f"/v1/subscribers/{_number(number)}/contacts", "contacts", ["subscriber", "first_seen"], at)

    def triangles(self, number: int | str, at: Time | None = None) -> pd.DataFrame:
        return self._listing(f"/v1/subscribers/{_number(number)}/triangles", "triangles", ["members", "closed_at"], at)

    def history(self, number: int | str | None = None, window_s: int = 60, points: int = 60, at: Time | None = None) -> pd.DataFrame:
        """Evenly spaced past counts of a subscriber, or of the whole graph."""
        answer = self._ask("/v1/history", number=None if number is None else _number(number), window_s=window_s, points=points, at=at)
        return _frame(answer["points"], ["stamp", "triangles", "edges"], answer["watermark"])

    def changes(self, since: str | int = 0, at: Time | None = None) -> pd.DataFrame:
        """Everybody, or those who have changed since attrs["position"] of earlier changes. One who has left has zeros."""
        pages = list(_pages(lambda cursor: self._ask("/v1/changes", since=since, at=at, cursor=cursor)))
        rows = {row[0]: row for page in pages for row in page["rows"]}
        frame = _frame(list(rows.values()), pages[0]["columns"], pages[0]["watermark"], "int64")
        frame.attrs["position"] = pages[0]["position"]
        return frame

    def watch(self, numbers: typing.Iterable[int | str] | int = (), after: int | None = None) -> typing.Iterator[Json]:
        """Yields a dict for each advance of T, without gaps, also across nodes. `after` is the last watermark already seen."""
        query = _given(numbers=_joined(numbers) or None, consistency="local")

        def connect(url: str) -> typing.Any:
            headers = {**self._headers, **({"Last-Event-ID": str(after)} if after else {})}
            return self._open(urllib.request.Request(f"{url}/v1/watch?{urllib.parse.urlencode(query)}", headers=headers))

        after = after or self.count()["watermark"]
        while True:
            with self._retry(connect) as events, contextlib.suppress(OSError, http.client.HTTPException, ValueError):
                for event in (json.loads(line[len("data:") :]) for line in events if line.startswith(b"data:")):
                    # This node's T stands still, and another's may not.
                    if "since" not in event:
                        break
                    after = event["watermark"]
                    self._see(event["watermark"])
                    yield event
            self._urls.append(self._urls.pop(0))
            time.sleep(_FIRST_PAUSE_S)

    def alerts(self, state: str | None = None, number: int | str | None = None, owner: str | None = None, since: int | None = None) -> pd.DataFrame:
        """The highest score first. `state` may list several, with commas between them."""
        query = {"state": state, "number": None if number is None else _number(number), "owner": owner, "since": since}
        pages = list(_pages(lambda cursor: self.call("GET", "/v1/alerts", limit=_NUMBERS_PER_QUESTION, cursor=cursor, **query)))
        columns = ["id", "members", "formed", "updated", "score", "closed", "reason", "state", "owner", "watched"]
        return _frame([alert for page in pages for alert in page["alerts"]], columns, pages[0]["watermark"])

    def alert(self, alert_id: int | str) -> Json:
        """With its evidence and notes."""
        return self.call("GET", _path("/v1/alerts", alert_id))

    def edit_alert(self, alert_id: int | str, **edit: typing.Any) -> Json:
        """Takes `state`, `owner` and `note`, and the conditions `if_state`, `if_owner` and `if_edges`."""
        body = {"edit_id": str(uuid.uuid4()), **edit}
        return self._change("PATCH", _path("/v1/alerts", alert_id), {}, body, is_repeatable=True)

    def open_case(self, members: Numbers, note: str | None = None, key: str | None = None) -> Json:
        """Opens an alert of your own, and returns it. A second call with the same `key` opens no other."""
        body = _given(members=_one_or_more(members), note=note, edit_id=key or str(uuid.uuid4()))
        return self._change("POST", "/v1/alerts", {}, body, is_repeatable=True)

    def alert_feed(self, after: str = "0") -> Json:
        """The next `alerts` in the order in which they were raised, and the `after` to go on with."""
        return self.call("GET", "/v1/alert-feed", after=after)

    def listed(self, name: str) -> pd.DataFrame:
        """The numbers on the list "allow" or "watch"."""
        return pd.DataFrame(self.call("GET", _path("/v1/lists", name))["numbers"], columns=["subscriber", "author", "stamp", "note", "threshold"])

    def add_to_list(self, name: str, number: Numbers, note: str | None = None, threshold: int | None = None) -> None:
        """Takes one number, or up to 10,000, of which it adds all or none."""
        about = _given(note=note, threshold=threshold)
        if pd.api.types.is_list_like(number):
            self.call("POST", _path("/v1/lists", name), {"numbers": [{"subscriber": one, **about} for one in _one_or_more(number)]})
        else:
            self.call("PUT", _path("/v1/lists", name, *_one_or_more(number)), about)

    def remove_from_list(self, name: str, number: int | str) -> None:
        self.call("DELETE", _path("/v1/lists", name, _number(number)))

    def erase(self, number: int | str) -> Json:
        """Erases a subscriber for good. This client's later answers are without it.

        It fails with "conflict" if the digits are erased, but files and Kafka save the subscriber under others.
        """
        receipt = self.call("DELETE", f"/v1/subscribers/{_number(number)}")
        self._include(receipt.get("done") or receipt["stamp"])
        return receipt

    def status(self) -> Json:
        status = self.call("GET", "/v1/status")
        # A site may have heard of a T that it has not counted. As a floor, that would end its answers in a cut.
        try:
            answer = self._retry(lambda url: self._request(url + "/v1/count", {"consistency": "local"}), 0)
        except TercetError:
            return {**status, "watermark": max(self._latest_t, status["watermark"])}
        self._see(min(answer["watermark"], status["watermark"]))
        return {**status, "watermark": self._latest_t}

    def call(self, method: str, path: str, body: Json | None = None, **query: typing.Any) -> Json:
        """Any call of /openapi.json that replies in JSON, as in `call("PUT", "/v1/retention", retention_s=86400, confirm=True)`.

        A change goes to the next node only if it surely was not made, and otherwise fails with "in_doubt".
        """
        query = {name: str(value).lower() if isinstance(value, bool) else value for name, value in _given(**query).items()}
        if method.upper() != "GET":
            return self._change(method.upper(), path, query, body, is_repeatable=False)
        return self._retry(lambda url: self._json("GET", self._live(url) + path, query))

    def _change(self, method: str, path: str, query: Json, body: Json | None, is_repeatable: bool) -> Json:
        doubts: list[TercetError] = []

        def attempt(url: str) -> Json | None:
            target = self._live(url) + path
            try:
                return self._json(method, target, query, body)
            except TercetError as error:
                if error.may_be_saved and error.code in _MAY_HAVE_LANDED:
                    doubts.append(error)
                    if not is_repeatable:
                        return None
                raise

        try:
            answer = self._retry(attempt)
            if answer is not None:
                return answer
        except TercetError:
            # A later refusal says nothing about an earlier attempt that got no reply.
            if not doubts:
                raise
        raise TercetError("in_doubt", f"the change may have been made, or may still be: {doubts[-1].detail}", may_be_saved=True)

    def _see(self, watermark: int) -> None:
        """Keeps the highest T of an answer apart, since `self.watermark` may be a stamp that T has not reached."""
        self._latest_t = max(self._latest_t, watermark)
        self.watermark = max(self.watermark, watermark)

    def _include(self, stamp: int) -> None:
        """Makes later questions wait for a batch or an erasure of this client's."""
        self.watermark = max(self.watermark, stamp)

    def _reader(self) -> Client:
        """A copy for another thread's questions. It has its own order of the nodes, and holds no batches."""
        reader = copy.copy(self)
        reader._urls, reader._held, reader._held_bytes = list(self._urls), {}, 0
        return reader

    def _live(self, url: str) -> str:
        """Any server may say 200, and a paused node would carry a change out whenever it woke."""
        if self._load(urllib.request.Request(url + "/livez", headers=self._headers), _PROBE_TIMEOUT_S) != {"live": True}:
            raise TercetError("no_reply", f"{url} does not reply as a Tercet node does")
        return url

    def _json(self, method: str, url: str, query: Json, body: Json | None = None) -> Json:
        data = None if body is None else json.dumps(body).encode()
        headers = {**self._headers, "Content-Type": "application/json"}
        request = urllib.request.Request(f"{url}?{urllib.parse.urlencode(query)}", data, headers, method=method)
        return self._while_live(url, lambda: self._load(request, _REQUEST_TIMEOUT_S), lambda: method != "GET")

    def _listing(self, path: str, field: str, columns: list[str], at: Time | None) -> pd.DataFrame:
        pages = list(_pages(lambda cursor: self._ask(path, limit=_NUMBERS_PER_QUESTION, at=at, cursor=cursor)))
        frame = _frame([row for page in pages for row in page[field]], columns, pages[0]["watermark"])
        frame[columns[-1]] = frame[columns[-1]].astype("Int64")
        return frame

    def _review(self) -> int:
        """Looks up the held batches that are due, or all of them after an outage. Returns the highest new stamp, or 0.

        A site whose disks have all been put back from copies cannot know what it has lost, but its producers can.
        """
        everything = self._suspects_an_outage
        stamp = 0
        for sequence, batch in list(self._held.items()):
            is_full = self._held_bytes > _MOST_HELD_BYTES
            is_due = is_full or time.monotonic() - batch.since >= _HOLD_S
            if not (is_due or everything):
                break
            present = self._restore(sequence, batch)
            if present is None and not is_full:
                self._suspects_an_outage = True
                return stamp
            if present not in (None, batch.stamp):
                stamp = max(stamp, present)
                rows = len(batch.pairs)
                self.resent_rows += rows
                warnings.warn(f"the site had lost {rows:,} rows that it acknowledged with the stamp {batch.stamp}; they are saved again")
            if is_due and self._held.get(sequence) is batch:
                self._release(sequence)
        # A dead node that the look-ups have had to pass over is no reason to repeat them all.
        self._suspects_an_outage &= not everything
        return stamp

    def _restore(self, sequence: int, batch: _Held) -> int | None:
        """Returns the stamp that the batch has now, or None if its site cannot say yet."""
        try:
            return self._stamp_of(sequence, batch.stamp, 0)
        except TercetError as error:
            is_denied = error.through is not None
            # A lane that has lost receipts cannot deny a batch, but it still knows a resend.
            if not is_denied and error.code != "not_ready":
                return None if error.temporary else batch.stamp
            # After a long idle time it may have forgotten the batch, and a new stamp could undo an erasure.
            if not is_denied and time.monotonic() - batch.since > _REMEMBERED_S:
                return batch.stamp
        pairs = batch.pairs
        try:
            stamp = self._save_in_pieces(pairs, batch.about, sequence, self.patience_s if is_denied else 0)
        except TercetError as error:
            if not is_denied:
                return None if error.temporary else batch.stamp
            self._suspects_an_outage = True
            detail = f"the site has lost {len(pairs):,} rows that it had acknowledged, and sending them again failed: {error.detail}"
            # It stays held and is tried again, so there is nothing to settle. "in_doubt" would blame the caller's next batch.
            raise TercetError("no_reply" if error.may_be_saved else error.code, detail, error.status) from error
        if self._held.get(sequence) is batch:
            self._release(sequence)
        return stamp

    def _save_in_pieces(self, pairs: np.ndarray, about: dict[str, object], sequence: int | None, patience_s: float) -> int:
        try:
            return self._save(_Outgoing(sequence or next(self._sequences), pairs, about), patience_s)
        except _TooLarge:
            return max(self._save_in_pieces(half, about, None, patience_s) for half in np.array_split(pairs, 2))

    def _release(self, sequence: int) -> None:
        if sequence in self._held:
            self._held_bytes -= self._held.pop(sequence).pairs.nbytes

    def _stamp_of(self, sequence: int, first_sent: int, patience_s: float) -> int:
        def look_up(url: str) -> int:
            self._site = self._site or self._request(url + "/v1/status", {}).get("site")
            path = f"/v1/batches/{urllib.parse.quote(str(self._site), safe='')}/{self._producer}/{sequence}"
            return self._request(url + path, {})["stamp"]

        try:
            return self._retry(look_up, patience_s)
        except TercetError as error:
            if error.unlisted_through is not None and first_sent <= error.unlisted_through:
                error.through = None
            raise

    def _not_after(self) -> int:
        now_ms = time.time() * 1000 if self._offset_ms is None else time.monotonic() * 1000 + self._offset_ms
        return int(now_ms + _ATTEMPT_LIFE_S * 1000)

    def _hear(self, stamp: int) -> None:
        """The cluster's time has reached this stamp."""
        offset_ms = stamp - time.monotonic() * 1000
        self._offset_ms = offset_ms if self._offset_ms is None else max(self._offset_ms, offset_ms)

    def _save_new(self, batch: _Outgoing) -> int:
        try:
            return self._save(batch, self.patience_s)
        except BaseException:
            # An interrupt leaves a doubt too.
            if batch.doubtful_through:
                self._doubt = batch
            raise

    def _save(self, batch: _Outgoing, patience_s: float) -> int:
        dates, body = _encode(batch.pairs)
        began, first_not_after = time.monotonic(), self._not_after()
        began_by_own_clock = self._offset_ms is None

        def send(url):
            nonlocal first_not_after
            not_after = self._not_after()
            if began_by_own_clock and not batch.doubtful_through:
                first_not_after = not_after
            if not batch.doubtful_through:
                batch.first_sent = not_after - int(_ATTEMPT_LIFE_S * 1000)
            # The monotonic clock stands still while the machine sleeps, and the cluster's does not.
            if max(time.monotonic() - began, (not_after - first_not_after) / 1000) > _LOOK_UP_AFTER_S:
                self._require_remembered(batch)
            earlier_doubt = batch.doubtful_through
            batch.doubtful_through = max(earlier_doubt, not_after)
            try:
                name = {"producer": self._producer, "sequence": batch.sequence}
                return self._request(url + "/v1/edges", {**name, **batch.about, **dates, "not_after": not_after}, body)
            except TercetError as error:
                if not error.may_be_saved:
                    batch.doubtful_through = earlier_doubt
                if error.code == "too_late":
                    with contextlib.suppress(TercetError):
                        self._hear(self._request(url + "/v1/status", {})["now"])
                is_for_its_size = error.code == "too_large" or error.code == "buffers_full" and _TOO_NARROW in error.detail
                if "runs" in dates and error.code == "bad_request":
                    self._minutes_per_batch, is_for_its_size = 1, True
                # Only the same batch can settle an attempt that is in doubt.
                if is_for_its_size and not batch.doubtful_through and len(batch.pairs) > 1:
                    raise _TooLarge from error
                raise

        try:
            stamp = self._retry(send, patience_s)["stamp"]
        except TercetError as error:
            # A later refusal says nothing about an earlier attempt that got no reply.
            if batch.doubtful_through:
                raise TercetError("in_doubt", f"the batch may have been saved: {error.detail}", may_be_saved=True) from error
            raise
        return self._hold(batch, stamp)

    def _require_remembered(self, batch: _Outgoing) -> None:
        """Fails unless the site can tell whether it has the batch. If not, a resend could get a new stamp, and undo an erasure."""
        try:
            self._reader()._stamp_of(batch.sequence, batch.first_sent, 0)
        except TercetError as error:
            if error.through is None:
                raise

    def _hold(self, batch: _Outgoing, stamp: int) -> int:
        """The batch is saved, so later questions wait for it, and it is looked up once more. Returns the stamp."""
        self._include(stamp)
        self._hear(stamp)
        self._release(batch.sequence)
        self._held[batch.sequence] = _Held(stamp, batch.pairs.copy(), batch.about, time.monotonic())
        self._held_bytes += batch.pairs.nbytes
        return stamp

    def _ask(self, path, **query):
        query = {name: _stamp(value) if name == "at" else value for name, value in _given(**query).items()}
        if "at" not in query and "cursor" not in query:
            query["min_watermark"] = self.watermark
        if self._local:
            query["consistency"] = "local"

        def ask(url):
            try:
                return self._request(url + path, query)
            except TercetError as error:
                error.is_final = error.code == "too_costly" and path.endswith(_SEARCHES)
                if error.code != "no_quorum":
                    raise
            # It may be only this node that has lost the others.
            for other in self._urls[1:]:
                try:
                    answer = self._request(other + path, query)
                except TercetError as error:
                    if not error.temporary:
                        raise
                else:
                    self._urls.sort(key=lambda one: one != other)
                    return answer
            # The site is cut off. Its own answer is still exact, and min_watermark keeps it from going backward.
            return self._request(url + path, {**query, "consistency": "local"})

        answer = self._retry(ask)
        self._see(answer["watermark"])
        # A new answer must include what had been lost. One about the past, or a further page, stays as it is.
        if self._review() and "at" not in query and "cursor" not in query:
            return self._ask(path, **query)
        return answer

    def _retry(self, call, patience_s=None):
        deadline = time.monotonic() + (self.patience_s if patience_s is None else patience_s)
        pause_s = _FIRST_PAUSE_S
        for attempt in itertools.count(1):
            try:
                return call(self._urls[0])
            except TercetError as error:
                self._suspects_an_outage |= error.status >= 500 and bool(self._held)
                # Random, so that clients that failed together do not come back together.
                wait_s = max(error.retry_after_s, random.uniform(pause_s / 2, pause_s))
                is_late = time.monotonic() + wait_s > deadline
                # However late it is, each node is tried once.
                if not error.temporary or is_late and attempt >= len(self._urls):
                    raise
            self._urls.append(self._urls.pop(0))
            time.sleep(0 if is_late else wait_s)
            pause_s = min(2 * pause_s, _LONGEST_PAUSE_S)

    def _request(self, url, query, body=None):
        # It is taken either to send the body or to give up, so a batch that is given up in time is never sent.
        claim = threading.Lock()
        other = next((other for other in self._urls if not url.startswith(other + "/")), None)
        return self._while_live(url, lambda: self._exchange(url, query, body, claim), lambda: not claim.acquire(blocking=False), other)

    def _while_live(self, url: str, exchange: typing.Callable[[], Json], give_up: typing.Callable[[], bool], other: str | None = None) -> Json:
        """Waits for the reply for as long as the node answers probes. A paused one still accepts connections and bytes.

        `give_up` says whether the request may be carried out all the same. One that can be repeated at `other` leaves a
        silent node as soon as that answers. A machine that has restarted refuses the probes, and never ends the request.
        """
        outcome = _in_background(exchange)
        refusals = 0
        while not concurrent.futures.wait([outcome], _OVERDUE_S).done:
            probe = _in_background(lambda: self._probe(url))
            is_outrun = False
            if other and not _any_of([outcome, probe], _OVERDUE_S):
                elsewhere = _in_background(lambda: self._probe(other))
                is_outrun = _any_of([outcome, probe, elsewhere]) == {elsewhere} and elsewhere.result() == "answered"
            if is_outrun or _any_of([outcome, probe]) == {probe} and probe.result() == "silent":
                raise TercetError("no_reply", f"{url}: it does not answer /livez either, and seems to be paused", may_be_saved=give_up())
            refusals = refusals + 1 if not outcome.done() and probe.result() == "refused" else 0
            if refusals == _GONE_AFTER_REFUSALS:
                raise TercetError("no_reply", f"{url}: it takes no more connections, and seems to have lost power", may_be_saved=give_up())
        return outcome.result()

    def _tls(self) -> ssl.SSLContext:
        """The authority may be replaced while a program runs. A file that cannot be read is tried again for the next request."""
        version = _version_of(self._ca)
        if version != self._ca_version:
            with contextlib.suppress(OSError):
                self._trust = ssl.create_default_context(cafile=self._ca)
                self._ca_version = version
        return self._trust

    def _probe(self, url: str) -> typing.Literal["answered", "silent", "refused", "failed"]:
        """Only silence shows a pause: an error shows that the process is running or gone."""
        try:
            with urllib.request.urlopen(urllib.parse.urljoin(url, "/livez"), timeout=_PROBE_TIMEOUT_S, context=self._tls()):
                return "answered"
        except (OSError, http.client.HTTPException) as error:
            cause = getattr(error, "reason", error)
            if getattr(cause, "errno", None) in (errno.ECONNREFUSED, errno.EHOSTUNREACH, errno.ENETUNREACH):
                return "refused"
            return "silent" if isinstance(cause, socket.timeout) else "failed"

    def _exchange(self, url, query, body, claim):
        request = urllib.request.Request(f"{url}?{urllib.parse.urlencode(query)}", headers=self._headers)
        if body is not None:
            request.data = _unless_given_up(body, claim)
            request.add_header("Content-Length", str(len(body)))
            request.add_header("Content-Type", "application/octet-stream")
        answer = self._load(request, _REQUEST_TIMEOUT_S)
        proof = "watermark" if body is None and "/v1/batches/" not in url else "stamp"
        if not isinstance(answer, dict) or not isinstance(answer.get(proof), int):
            raise TercetError("no_reply", f"{url} replied without a {proof}, so it is not a Tercet node", may_be_saved=True)
        return answer

    def _load(self, request: urllib.request.Request, timeout_s: float) -> typing.Any:
        with self._open(request, timeout_s) as reply:
            try:
                return json.load(reply)
            except (OSError, http.client.HTTPException, ValueError) as error:
                raise TercetError("no_reply", f"{request.host}: {error}", may_be_saved=True) from None

    def _open(self, request: urllib.request.Request, timeout_s: float = _WATCH_SILENCE_S) -> typing.Any:
        try:
            return urllib.request.urlopen(request, timeout=timeout_s, context=self._tls())
        except urllib.error.HTTPError as reply:
            raise _problem(reply) from None
        except urllib.error.URLError as error:
            # Only connecting and sending fail in this way, so the node cannot have the whole request.
            raise TercetError("no_reply", f"{request.host}: {error}") from None
        except (OSError, http.client.HTTPException, ValueError) as error:
            raise TercetError("no_reply", f"{request.host}: {error}", may_be_saved=True) from None


def _pages(ask: typing.Callable[[str | None], Json]) -> typing.Iterator[Json]:
    page = ask(None)
    yield page
    while page["next"] is not None:
        page = ask(page["next"])
        yield page


def _version_of(file: str | None) -> tuple[float, int] | None:
    try:
        return None if file is None else (os.path.getmtime(file), os.path.getsize(file))
    except OSError:
        return None


def _given(**values: typing.Any) -> Json:
    return {name: value for name, value in values.items() if value is not None}


def _path(start: str, *segments: int | str) -> str:
    return "/".join([start, *(urllib.parse.quote(str(segment), safe="") for segment in segments)])


def _number(number: int | str) -> int:
    """For a question, which may be about any id. A + says that it is a telephone number."""
    text = _text(number)
    if _GROUPED.fullmatch(text) and not text[1:].isdigit():
        return int(_respelt(_id(re.sub("[ ()-]", "", text))[1:]))
    text = _id(text)
    if text[0] == "+" and (saved := _respelt(text[1:])) != text[1:]:
        raise ValueError(f"{text} has a national prefix after its country code, or is an old form; it is saved as +{saved}")
    return int(text)


def _one_or_more(numbers: typing.Any) -> list[int]:
    return [_number(number) for number in (numbers if pd.api.types.is_list_like(numbers) else [numbers])]


def _joined(numbers: typing.Any) -> str:
    return ",".join(map(str, _one_or_more(numbers)))


def _in_utc(time: typing.Any) -> pd.Timestamp:
    """Text must begin with the year, since 01/02/2027 has two readings."""
    if isinstance(time, str) and not re.match(r"\d{4}-\d\d-\d\d", time) or pd.api.types.is_number(time):
        raise ValueError(f"{time} is not a day or a time such as 2027-01-04 or 2027-01-04 12:00")
    return pd.to_datetime(time, utc=True)


def _stamp(time: typing.Any) -> int:
    return int(time) if pd.api.types.is_number(time) or str(time).isdigit() else _in_utc(time).value // 1_000_000


def _day(day: datetime.date | str) -> str:
    return _in_utc(day).date().isoformat()


def _in_background(work: typing.Callable[[], typing.Any]) -> concurrent.futures.Future[typing.Any]:
    outcome: concurrent.futures.Future[typing.Any] = concurrent.futures.Future()

    def run() -> None:
        try:
            outcome.set_result(work())
        except Exception as error:
            outcome.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return outcome


def _any_of(futures: list[concurrent.futures.Future[typing.Any]], timeout_s: float | None = None) -> set[concurrent.futures.Future[typing.Any]]:
    """Those that are done, once one is."""
    return concurrent.futures.wait(futures, timeout_s, concurrent.futures.FIRST_COMPLETED).done


def _unless_given_up(body, claim):
    """Runs only once there is a connection."""
    if not claim.acquire(blocking=False):
        raise OSError("the request has been given up")
    yield body


def _problem(reply):
    with reply:
        try:
            problem = json.load(reply)
            refused = problem.get("outcome") == "refused"
            retry_after_s = int(reply.headers.get("Retry-After", 0))
            stamps = {name: problem.get(name) for name in ("through", "unlisted_through")}
            return TercetError(problem["code"], problem["detail"], reply.code, not refused, retry_after_s, **stamps)
        except (OSError, http.client.HTTPException, ValueError, KeyError, AttributeError):
            # A proxy's reply, or one that was cut short.
            return TercetError("no_reply", f"HTTP status {reply.code}", reply.code, may_be_saved=True)


def _are_plain_pairs(records):
    return isinstance(records, (list, tuple, set)) and all(type(row) in (list, tuple) and len(row) == 2 for row in records)


def _for_each_row(times: object, records: object, index: pd.Index) -> pd.Series:
    """Times go with rows by their positions. Labels that would pair them differently leave a doubt."""
    rows, labelled = len(index), (pd.DataFrame, pd.Series, collections.abc.Mapping)
    if isinstance(times, labelled) and isinstance(records, labelled) and not pd.Series(times).index.equals(index):
        raise ValueError("called_at has another index than the frame; make it a column, and give that column's name")
    if not pd.api.types.is_list_like(times):
        return pd.Series(times, index=range(rows))
    each = pd.Series(times)
    if len(each) != rows:
        raise ValueError(f"called_at has {len(each):,} times for {rows:,} rows")
    return each


def _encode(pairs: np.ndarray) -> tuple[dict[str, object], bytes]:
    """The parameters that date a batch, and its body."""
    records = pairs[:, :2].tobytes()
    if pairs.shape[1] == 2:
        return {}, records
    runs = [{"called_at": int(minute), "records": int(count)} for minute, count in zip(*np.unique(pairs[:, 2], return_counts=True))]
    if len(runs) == 1:
        return {"called_at": runs[0]["called_at"]}, records
    return {"runs": "true"}, json.dumps({"runs": runs}).encode() + b"\n" + records


def _minutes(times: pd.Series) -> np.ndarray:
    """The start of each time's minute, in milliseconds since 1970."""
    if times.isna().any():
        raise ValueError("the time of a call is missing")
    if pd.api.types.is_numeric_dtype(times):
        if not times.between(10**12, 10**13 - 1).all():
            raise ValueError("called_at is a number, but does not have the 13 digits of milliseconds since 1970")
    elif isinstance(times.dtype, pd.DatetimeTZDtype) or all(getattr(one, "tzinfo", None) for one in times):
        times = (pd.to_datetime(times, utc=True) - pd.Timestamp(0, tz="UTC")) // pd.Timedelta(milliseconds=1)
    else:
        raise ValueError("called_at takes times with a zone; make them with pandas.to_datetime and tz_localize")
    if times.min() < _EARLIEST_CALL_MS:
        raise ValueError("the time of a call is before 1990, so it may be a placeholder")
    if times.max() > time.time() * 1000 + _MOST_AHEAD_MS:
        raise ValueError("the time of a call is over a day ahead of this machine's clock; its day and month may have been swapped")
    return times.to_numpy("int64") // 60_000 * 60_000


def _numbers(column: pd.Series, read: typing.Callable[[str], int]) -> np.ndarray:
    """Reads each distinct value once."""
    places, values = pd.factorize(column.to_numpy(), use_na_sentinel=False)
    numbers: list[int] = []
    try:
        if _has_short_floats(column.dtype):
            raise ValueError("a float of under 64 bits has lost digits")
        for value in values.tolist():
            numbers.append(read(_text(value)))
    except ValueError as error:
        raise ValueError(f"row {column.index[np.argmax(places == len(numbers))]}: {error}") from None
    return np.array(numbers, "int64")[places]


def _has_short_floats(dtype: typing.Any) -> bool:
    """Categories, sparse and Arrow's columns hide the type of their values, and some widen them on the way out."""
    if isinstance(dtype, pd.CategoricalDtype):
        return _has_short_floats(dtype.categories.dtype)
    if hasattr(dtype, "pyarrow_dtype"):
        return str(getattr(dtype.pyarrow_dtype, "value_type", dtype.pyarrow_dtype)) in ("halffloat", "float")
    return dtype.type in (np.float16, np.float32)


def _require_unrounded(frame: pd.DataFrame) -> None:
    """One number cannot show that it has been through a float of 32 bits or a spreadsheet, but all of one length can.

    The command has the same rule in RoundedNumbers.
    """
    columns = [_by_length(frame.iloc[:, side]) for side in (0, 1)]
    for length in range(8, 16):
        first, second = (column.get(length, []) for column in columns)
        for numbers, enough in ((first, 20), (second, 20), (list({*first, *second}) if first and second and length >= 10 else [], 6)):
            if len(numbers) >= enough and all(map(_is_round, numbers)):
                raise ValueError(f"the numbers of {length} digits, such as {numbers[0]}, have been rounded; read the column as text from its source")


def _by_length(column: pd.Series) -> dict[int, list[str]]:
    """Its distinct numbers as they are written, as far as they are needed: a length's first exact one settles it."""
    found: dict[int, list[str]] = {}
    settled = set()
    for value in column.unique().tolist():
        text = str(value).removesuffix(".0")
        length = len(text.lstrip("+"))
        if length not in settled:
            found.setdefault(length, []).append(text)
            if not _is_round(text):
                settled.add(length)
    return found


def _is_round(text: str) -> bool:
    if not text.isdigit() or int(text) <= 1 << 24:
        return False
    short = np.float32(text)
    return text.endswith("000") or int(text) in (int(short), int(float(str(short))))


def _text(value: object) -> str:
    """A float of 64 bits holds any 15 digits, and a smaller one prints as though it did."""
    return "a rounded float" if isinstance(value, (np.float16, np.float32)) else str(value)


def _id(text: str) -> str:
    """Returns digits, with the + if there was one. A leading 0 is national."""
    found = _ID.fullmatch(text)
    if not found:
        raise ValueError(f"{text} is not an international number, as an integer or digits")
    return found[1]


def _subscriber(text: str, needs_plus: bool) -> int:
    """Refuses whatever may be nobody's number, or somebody else's."""
    if not text.isdigit():
        text = found[1] if (found := _ADDRESS.fullmatch(text.strip())) else text.strip()
        text = re.sub("[ ()-]", "", text) if _GROUPED.fullmatch(text) else text
    text = _id(text)
    if needs_plus and text[0] != "+":
        raise ValueError("a number without a + may be a national one; if each has its country code, pass international=True")
    digits = _respelt(text.lstrip("+"))
    code = _country(digits)
    is_one_digit = code and _ONE_DIGIT.fullmatch(digits, len(code)) and not _MADE_UP.fullmatch(digits)
    if is_one_digit or text.lstrip("+") in _PLACEHOLDERS or digits in _PLACEHOLDERS:
        problem = "is a placeholder for a withheld or unknown number"
    # Only a few small places have subscribers with under nine digits.
    elif len(digits) < (7 if len(code) == 3 else 9):
        problem = "is too short for a subscriber, as a short code or an extension is"
    elif not code:
        problem = "does not begin with a country's code"
    elif any(_has_stray(prefix, code, digits[len(code) :]) for prefix in ("0", _PLANS[code][0])):
        problem = "seems to have a national prefix after its country code"
    elif _has_stray(code, code, digits[len(code) :]):
        problem = "seems to have its country code twice"
    elif len(digits) - len(code) not in _PLANS[code][1] and not _MADE_UP.fullmatch(digits):
        problem = "has too many or too few digits for its country"
    else:
        return int(digits)
    raise ValueError(f"{text} {problem}; only if none of the ids is a telephone number, pass any_id=True")


def _country(digits: str) -> str:
    """Its code, or nothing."""
    for length in (1, 2, 3):
        if digits[:length] in _PLANS:
            return digits[:length]
    return ""


def _has_stray(prefix: str, code: str, national: str) -> bool:
    """No number goes on with a 0 after a prefix, but ids that are padded with zeros do."""
    rest = national.removeprefix(prefix)
    if rest == national or len(rest) not in _PLANS[code][1] or rest[0] == "0":
        return False
    return not any(all(re.fullmatch(one, national) for one in patterns) for country, *patterns in _RANGES if country == code)


def _respelt(digits: str) -> str:
    """Without what is only dialled within its country, as the 0 in +44 020 7946 0958 is, and in today's form."""
    code = _country(digits)
    trunk, lengths = _PLANS.get(code, ("", set()))
    national = digits[len(code) :]
    if trunk and national.startswith(trunk):
        rest = national[len(trunk) :]
        if len(rest) in lengths and rest[0] != "0" and rest[0] != code and (trunk[0] == "0" or len(national) not in lengths):
            national = rest
    if code in _OLD_MOBILES:
        old, new = _OLD_MOBILES[code]
        national = old.sub(new, national)
    return code + national


def _frame(rows, columns, watermark, dtype=None):
    frame = pd.DataFrame(rows, columns=columns, dtype=dtype)
    frame.attrs["watermark"] = watermark
    return frame
