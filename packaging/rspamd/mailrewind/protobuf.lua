-- The protobuf messages that the module exchanges with Mailrewind.

-- The field numbers of the protobuf message ScanRecord.
local RECORD_FIELDS = {
  request_headers = 1, scan_time = 2, content_digest = 3, field_hashes = 4, removed_fields = 5, changed_field_names = 6,
  symbols = 7, retained_field_names = 8, rules_digest = 9,
}

-- Those of RescoreResult.
local RESULT_FIELDS = { action = 1, added_fields = 2, removed_indexes = 3, symbol_names = 4 }

local function encode_varint(number)
  if number < 128 then
    return string.char(number)
  end
  return string.char(number % 128 + 128) .. encode_varint(math.floor(number / 128))
end

-- Every field of these protobuf messages is length-delimited. `values_by_name` has a list of strings for each.
local function encode_message(numbers_by_name, values_by_name)
  local parts = {}
  for name, values in pairs(values_by_name) do
    for _, value in ipairs(values) do
      parts[#parts + 1] = encode_varint(numbers_by_name[name] * 8 + 2) .. encode_varint(#value) .. value
    end
  end
  return table.concat(parts)
end

-- Returns a list of strings for each field number, which must be below 16.
local function decode_message(bytes)
  local values_by_number, offset = {}, 1
  while offset <= #bytes do
    local number, length, scale = math.floor(bytes:byte(offset) / 8), 0, 1
    repeat
      offset = offset + 1
      length, scale = length + bytes:byte(offset) % 128 * scale, scale * 128
    until bytes:byte(offset) < 128
    values_by_number[number] = values_by_number[number] or {}
    table.insert(values_by_number[number], bytes:sub(offset + 1, offset + length))
    offset = offset + length + 1
  end
  return values_by_number
end

return {
  RECORD_FIELDS = RECORD_FIELDS,
  RESULT_FIELDS = RESULT_FIELDS,
  encode_message = encode_message,
  decode_message = decode_message,
}
